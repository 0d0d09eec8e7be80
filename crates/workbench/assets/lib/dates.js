// Calendar dates, as `YYYY-MM-DD` strings, and durations.

const UNIT_SECONDS = { us: 1e-6, ms: 1e-3, s: 1, m: 60, h: 3600, d: 86400 };
const HOUR_MILLISECONDS = UNIT_SECONDS.h * 1000;
const DAY_MILLISECONDS = UNIT_SECONDS.d * 1000;
/** Hourly periods begin at the whole hours of the offset that their time zone had at this instant. */
const HOUR_ALIGNMENT_INSTANT = Date.parse("2025-01-01");
const CALENDAR_ANCHORS = { today: "day", this_week: "week", this_month: "month" };
const CALENDAR_UNITS = { d: "day", w: "week", mo: "month" };
/** The ISO 8601 notations that the server reads: a date, then optionally a time, an offset and a zone in brackets. */
const INSTANT_PATTERN =
  /^([+-]\d{6}|\d{4})-?(\d\d)-?(\d\d)(?:[T ](\d\d):?(\d\d)?:?(\d\d)?(?:[.,](\d+))?(Z|[+-][\d:]+)?)?(?:\[!?([^\]=]+)\])?/i;
/** By time zone. Creating a format costs far more than using it. */
const localTimeFormats = new Map();
const dayFormat = new Intl.DateTimeFormat("en-US", { timeZone: "UTC", month: "short", day: "numeric" });
const monthFormat = new Intl.DateTimeFormat("en-US", { timeZone: "UTC", month: "short", year: "numeric" });

/** `Date.parse` alone would accept November 31. */
export function isDate(text) {
  return /^\d{4}-\d\d-\d\d$/.test(text) && new Date(text).toJSON()?.startsWith(text) === true;
}

export function addPeriods(date, count, interval = "day") {
  const time = new Date(date);
  if (interval === "month") {
    const day = time.getUTCDate();
    time.setUTCMonth(time.getUTCMonth() + count);
    // A day that the month lacks becomes its last.
    if (time.getUTCDate() !== day) time.setUTCDate(0);
  } else time.setUTCDate(time.getUTCDate() + count * (interval === "week" ? 7 : 1));
  return time.toISOString().split("T")[0];
}

/** Returns the first date of the period that contains `date`. */
export function getPeriodStart(date, interval) {
  if (interval === "month") return `${date.slice(0, 8)}01`;
  return interval === "week" ? addPeriods(date, -((new Date(date).getUTCDay() + 6) % 7)) : date;
}

/** Returns the amount and the unit of a duration such as `30d`. Either may be empty. */
export function splitDuration(text) {
  return /^(.*?)\s*(us|ms|[smhd]|)$/s.exec(text).slice(1);
}

/** Like `splitDuration` for typed text, whose unit may be a word. Text without a number and a unit is the amount. */
export function splitTypedDuration(text) {
  const [, weekCount] = /^(\d+)\s*(?:w|wks?|weeks?)$/.exec(text) ?? [];
  if (weekCount) return [String(weekCount * 7), "d"];
  const [, amount, word] =
    /^([\d.,]+)\s*(us|ms|s|secs?|seconds?|m|mins?|minutes?|h|hrs?|hours?|d|days?)$/.exec(text) ?? [];
  return word ? [amount, word in UNIT_SECONDS ? word : word[0]] : [text, ""];
}

/** Returns the seconds of a duration, or undefined if it is none. */
export function parseDuration(text) {
  const [amount, unit] = splitDuration(text);
  return /^\d+$/.test(amount) && unit ? amount * UNIT_SECONDS[unit] : undefined;
}

/** Returns the date and the time of day of `instant` in `timeZone`. */
export function getLocalTime(instant, timeZone) {
  timeZone ??= "UTC";
  if (!localTimeFormats.has(timeZone)) {
    // The Swedish locale writes ISO 8601.
    localTimeFormats.set(
      timeZone,
      new Intl.DateTimeFormat("sv-SE", { timeZone, dateStyle: "short", timeStyle: "medium" }),
    );
  }
  const [date, time] = localTimeFormats.get(timeZone).format(new Date(instant)).split(" ");
  return { date: date.padStart(10, "0"), time };
}

/** Returns the UTC offset of `timeZone` at `instant`. Both are in milliseconds. */
function getOffset(instant, timeZone) {
  const { date, time } = getLocalTime(instant, timeZone);
  return Date.parse(`${date}T${time}Z`) - Math.floor(instant / 1000) * 1000;
}

/** Returns the milliseconds of a UTC offset such as `Z`, `+02` or `-05:30`. */
function parseOffset(text) {
  const [hours = 0, minutes = 0, seconds = 0] = text.match(/\d\d/g)?.map(Number) ?? [];
  return (text.startsWith("-") ? -1000 : 1000) * (hours * UNIT_SECONDS.h + minutes * UNIT_SECONDS.m + seconds);
}

/** Returns the milliseconds of an instant, or of a date or a local time in its own zone or else `defaultTimeZone`. */
export function parseInstant(text, defaultTimeZone) {
  const [
    ,
    year,
    month,
    day,
    hour = "00",
    minute = "00",
    second = "00",
    fraction = "0",
    offset,
    timeZone = defaultTimeZone,
  ] = INSTANT_PATTERN.exec(text) ?? [];
  // The server reads a leap second as the second before it.
  const localTime = Date.parse(`${year}-${month}-${day}T${hour}:${minute}:${second.replace("60", "59")}.${fraction}Z`);
  if (Number.isNaN(localTime)) return NaN;
  if (offset) return localTime - parseOffset(offset);
  // Around a change of the offset, a local time may exist twice or never.
  const candidates = [-1, 1].map((sign) => localTime - getOffset(localTime + sign * DAY_MILLISECONDS, timeZone));
  return candidates.find((instant) => instant + getOffset(instant, timeZone) === localTime) ?? candidates[0];
}

/** Returns the date or the instant that a relative `bound` means at `now`. Any other bound is returned as it is. */
export function resolveBound(bound, timeZone, now) {
  const [, anchor, count = 0, unit = "d"] = /^(now|today|this_week|this_month)(?:([+-]\d+)(\w+))?$/.exec(bound) ?? [];
  if (!anchor || !Object.hasOwn(anchor === "now" ? UNIT_SECONDS : CALENDAR_UNITS, unit)) return bound;
  if (anchor === "now") return new Date(now + count * UNIT_SECONDS[unit] * 1000).toISOString();
  const date = getPeriodStart(getLocalTime(now, timeZone).date, CALENDAR_ANCHORS[anchor]);
  return addPeriods(date, Number(count), CALENDAR_UNITS[unit]);
}

/** Returns the name of the period that contains `instant`: its first date, or for an hour its start with the offset. */
export function findPeriod(instant, interval, timeZone) {
  if (interval !== "hour") return getPeriodStart(getLocalTime(instant, timeZone).date, interval);
  const alignment = getOffset(HOUR_ALIGNMENT_INSTANT, timeZone);
  const start = Math.floor((instant + alignment) / HOUR_MILLISECONDS) * HOUR_MILLISECONDS - alignment;
  return formatLocalInstant(start, timeZone);
}

/** Returns the name of the period that is `count` periods after `period`. */
export function shiftPeriod(period, count, interval, timeZone) {
  if (interval !== "hour") return addPeriods(period, count, interval);
  return formatLocalInstant(Date.parse(period) + count * HOUR_MILLISECONDS, timeZone);
}

function formatLocalInstant(instant, timeZone) {
  const offset = getOffset(instant, timeZone);
  const localTime = new Date(instant + offset).toISOString().slice(0, 19);
  return `${localTime}${offset < 0 ? "-" : "+"}${new Date(Math.abs(offset)).toISOString().slice(11, 16)}`;
}

export function formatPeriod(date, interval) {
  if (interval === "hour") return `${formatPeriod(date.slice(0, 10), "day")} ${date.slice(11, 16)}`;
  return (interval === "month" ? monthFormat : dayFormat).format(new Date(date));
}
