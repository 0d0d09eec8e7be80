// JSON that keeps every digit of 64-bit integers and exact decimals.

const STRING_TOKEN = /"(?:[^"\\\0-\x1f]|\\["\\/bfnrt]|\\u[\da-fA-F]{4})*"/y;
const LITERAL_TOKEN = /-?(?:0|[1-9]\d*)(?:\.\d+)?(?:[eE][+-]?\d+)?|true|false|null/y;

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

/** Returns the offset of the first token of `text` that is not valid JSON. No browser reports it for every error. */
function findSyntaxError(text) {
  let offset = 0;
  const accept = (pattern) => {
    while (/[ \t\r\n]/.test(text.charAt(offset))) offset++;
    pattern.lastIndex = offset;
    if (!pattern.test(text)) return false;
    offset = pattern.lastIndex;
    return true;
  };
  const acceptItems = (acceptItem, end) => {
    if (accept(end)) return true;
    while (acceptItem()) if (!accept(/,/y)) return accept(end);
    return false;
  };
  const acceptValue = () => {
    if (accept(/\{/y)) return acceptItems(() => accept(STRING_TOKEN) && accept(/:/y) && acceptValue(), /\}/y);
    if (accept(/\[/y)) return acceptItems(acceptValue, /\]/y);
    return accept(STRING_TOKEN) || accept(LITERAL_TOKEN);
  };
  if (acceptValue()) accept(/$/y);
  return offset;
}

/** Like `parseJson`, for text that a person has typed: an error names its line and column. */
export function parseTypedJson(text) {
  try {
    return parseJson(text);
  } catch {
    const lines = text.slice(0, findSyntaxError(text)).split("\n");
    throw new Error(`Invalid JSON in line ${lines.length}, column ${lines.at(-1).length + 1}`);
  }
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

/** Returns whether two values have the same JSON, apart from the order of their keys. */
export function isSameJson(left, right) {
  const sortKeys = (_, value) =>
    value?.constructor === Object
      ? Object.fromEntries(Object.entries(value).sort(([key], [otherKey]) => (key < otherKey ? -1 : 1)))
      : value;
  return JSON.stringify(left, sortKeys) === JSON.stringify(right, sortKeys);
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

/** Orders two numbers by all their digits. */
export function compareNumbers(left, right) {
  const hasExponent = /e/i.test([left, right].join());
  if (left - right !== 0 || hasExponent) return left - right;
  return Number(sumExactly([left, `-${right}`.replace("--", "")]));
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
