// The names under which a token without a row filter sees the saved items of tokens that have one.

/** Returns the suffix of an item's `name`, such as `@advertiser=acme`, or "" if it is in the token's own namespace. */
export function getNamespaceSuffix(name = "") {
  return /@[\w-]+=[\w-]+(?:,[\w-]+=[\w-]+)*$/.exec(name)?.[0] ?? "";
}

/** Returns the name under which the item `referrerName` refers to the item `name`, or undefined if it cannot. */
export function findLocalName(name, referrerName) {
  const suffix = getNamespaceSuffix(referrerName);
  return name.endsWith(suffix) ? name.slice(0, name.length - suffix.length) : undefined;
}

/** Returns a warning if the report or dashboard `name` gives other numbers to the tokens of its namespace. */
export function describeForeignItem(name) {
  const filter = getNamespaceSuffix(name).slice(1);
  return (
    filter !== "" &&
    `This belongs to the tokens with the row filter ${filter}. The numbers here are for your token, with all events and its own tables, so those tokens and their links get others.`
  );
}

/** Returns a sentence on who sees `subject`, such as "its dashboards". It holds with and without a row filter. */
export function describeVisibility(subject) {
  return `Readers of the dataset see ${subject}, unless they have a row filter that your token does not.`;
}
