// Numbers, durations and parts of queries as text.

const LOCALE = "en-US";
const decimalFormat = new Intl.NumberFormat(LOCALE, { maximumFractionDigits: 2 });
const moneyFormat = new Intl.NumberFormat(LOCALE, { minimumFractionDigits: 2, maximumFractionDigits: 2 });
const fractionFormat = new Intl.NumberFormat(LOCALE, { minimumSignificantDigits: 2, maximumSignificantDigits: 3 });
const compactFormat = new Intl.NumberFormat(LOCALE, { notation: "compact", maximumSignificantDigits: 3 });
const DURATION_UNITS = [
  [86400, "d"],
  [3600, "h"],
  [60, "min"],
  [1, "s"],
];

export const OPERATOR_LABELS = {
  eq: "is",
  ne: "is not",
  in: "is one of",
  not_in: "is none of",
  lt: "<",
  le: "≤",
  gt: ">",
  ge: "≥",
  contains: "contains",
  starts_with: "starts with",
  regex: "matches regex",
  is_not_null: "is set",
  is_null: "is not set",
};

function formatDecimal(value, format) {
  // Intl formats a string exactly, whatever its number of digits.
  return (Math.abs(value) > 0 && Math.abs(value) < 1 ? fractionFormat : format).format(String(value));
}

export function formatNumber(value) {
  return formatDecimal(value, decimalFormat);
}

/** Formats with two decimal places, so that a column of amounts lines up, unless `value` is below 1. */
export function formatAmount(value) {
  return formatDecimal(value, moneyFormat);
}

export function formatCompact(value) {
  return compactFormat.format(Number(value));
}

/** Keeps two significant digits, and never rounds to 100% unless the ratio is exactly that. */
export function formatPercentage(ratio) {
  if (!Number.isFinite(ratio)) return "–";
  if (ratio > 0 && ratio < 0.01) return `${(ratio * 100).toPrecision(2)}%`;
  if (ratio < 1 && ratio >= 0.9995) return ">99.9%";
  return ratio === 0 || ratio === 1 ? `${ratio * 100}%` : `${(ratio * 100).toFixed(1)}%`;
}

export function formatSeconds(seconds) {
  const [unitSeconds, unit] = DURATION_UNITS.find(([length]) => seconds >= length) ?? [0.001, "ms"];
  return `${Number((seconds / unitSeconds).toFixed(unit === "ms" ? 0 : 1))} ${unit}`;
}

export function formatBytes(byteCount) {
  const exponent = Math.min(Math.floor(Math.log10(byteCount || 1) / 3), 5);
  return `${Number((byteCount / 1000 ** exponent).toFixed(1))} ${["B", "kB", "MB", "GB", "TB", "PB"][exponent]}`;
}

/** Formats `count` of `noun`, such as "2 users". */
export function formatCount(count, noun) {
  return `${formatNumber(count)} ${noun}${Number(count) === 1 ? "" : "s"}`;
}

export function formatValue(value) {
  if (value === null) return "(not set)";
  return value === "" ? "(empty)" : String(value);
}

export function formatGroup(group) {
  return group.length === 0 ? "All users" : group.map(formatValue).join(" · ");
}

/** Turns an identifier such as `last_touch` into "Last touch". */
export function formatIdentifier(identifier) {
  return identifier[0].toUpperCase() + identifier.slice(1).replaceAll("_", " ");
}

/** Returns a pattern that matches `text`, in JavaScript and in a query. */
export function escapeRegex(text) {
  return text.replace(/[\\.+*?()|[\]{}^$]/g, "\\$&");
}

/** Returns the items of a field that holds nothing, one item or a list. */
export function toList(value) {
  return value == null ? [] : [value].flat();
}

export function describeEvents(matcher) {
  return matcher?.event == null ? "Any event" : toList(matcher.event).join(" or ");
}

export function describeMatcher(matcher) {
  const describeCondition = ({ property, op, value }) =>
    [property, OPERATOR_LABELS[op], toList(value).map(formatValue).join(", ")].join(" ").trim();
  const conditions = toList(matcher?.where).map(describeCondition);
  if (matcher?.any && matcher.event == null && conditions.length === 0)
    return matcher.any.map(describeMatcher).join("; or ");
  if (matcher?.any) conditions.push(`(${matcher.any.map(describeMatcher).join("; or ")})`);
  return describeEvents(matcher) + (conditions.length > 0 ? ` where ${conditions.join(" and ")}` : "");
}

export function sumBy(items, getNumber) {
  return items.reduce((sum, item) => sum + Number(getNumber(item)), 0);
}

export function findMax(numbers) {
  return numbers.reduce((max, number) => Math.max(max, number), 0);
}
