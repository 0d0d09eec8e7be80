// JSON that keeps every digit of 64-bit integers and exact decimals.

/** A number whose digits a double may not hold. Arithmetic uses the nearest double; text and JSON use the digits. */
class ExactNumber extends Number {
  constructor(digits) {
    super(digits);
    this.digits = digits;
  }

  toString() {
    return this.digits;
  }

  toJSON() {
    return JSON.rawJSON(this.digits);
  }
}

export function parseJson(text) {
  return JSON.parse(text, (_, value, context) =>
    typeof value === "number" && context && context.source !== String(value) ? new ExactNumber(context.source) : value,
  );
}

/** Throws if an object in `text`, which must be valid JSON, has a key twice. `JSON.parse` would keep only the last. */
export function checkUniqueKeys(text) {
  const openObjects = [];
  for (const [token, string, colon] of text.matchAll(/("[^"\\]*(?:\\.[^"\\]*)*")\s*(:)?|[{}]/g)) {
    if (token === "{") openObjects.push(new Set());
    if (token === "}") openObjects.pop();
    if (!colon) continue;
    const [keys, key] = [openObjects.at(-1), JSON.parse(string)];
    if (keys.has(key)) throw new Error(`the field ${string} appears twice in one object`);
    keys.add(key);
  }
}

export function cloneJson(value) {
  return parseJson(JSON.stringify(value));
}

export function isNumber(value) {
  return typeof value === "number" || value instanceof Number;
}

/** Returns the number that `text` spells in decimal notation, with or without thousands separators, or undefined. */
export function parseNumber(text) {
  const match = /^(?:\+|(-))?(?=\.?\d)([1-9]\d{0,2}(?:,\d{3})+|\d*)(?:\.(\d*))?$/.exec(text.trim());
  if (!match) return undefined;
  const [, sign = "", whole, fraction] = match;
  return parseJson(sign + BigInt(whole.replaceAll(",", "")) + (fraction ? `.${fraction}` : ""));
}

/** Adds numbers of a response, which are in decimal notation, without a rounding error. */
export function sumExactly(numbers) {
  const parts = numbers.map((number) => String(number).split("."));
  const scale = parts.reduce((max, [, fraction = ""]) => Math.max(max, fraction.length), 0);
  const sum = parts.reduce((total, [whole, fraction = ""]) => total + BigInt(whole + fraction.padEnd(scale, "0")), 0n);
  const digits = String(sum < 0 ? -sum : sum).padStart(scale + 1, "0");
  const point = digits.length - scale;
  return parseNumber(`${sum < 0 ? "-" : ""}${digits.slice(0, point)}.${digits.slice(point).replace(/0+$/, "")}`);
}
