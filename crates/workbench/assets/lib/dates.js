// Calendar dates, as `YYYY-MM-DD` strings, and durations.

const UNIT_SECONDS = { us: 1e-6, ms: 1e-3, s: 1, m: 60, h: 3600, d: 86400 };
const dayFormat = new Intl.DateTimeFormat("en-US", { timeZone: "UTC", month: "short", day: "numeric" });
const monthFormat = new Intl.DateTimeFormat("en-US", { timeZone: "UTC", month: "short", year: "numeric" });

export function isDate(text) {
  return /^\d{4}-\d\d-\d\d$/.test(text) && !Number.isNaN(Date.parse(text));
}

/** Returns whether a bound is a date or a time, which compare as text, and not a relative time. */
export function isAbsolute(bound) {
  return /^\d/.test(bound);
}

export function addPeriods(date, count, interval = "day") {
  const time = new Date(date);
  if (interval === "month") time.setUTCMonth(time.getUTCMonth() + count);
  else time.setUTCDate(time.getUTCDate() + count * (interval === "week" ? 7 : 1));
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

/** Returns the seconds of a duration, or undefined if it is none. */
export function parseDuration(text) {
  const [amount, unit] = splitDuration(text);
  return /^\d+$/.test(amount) && unit ? amount * UNIT_SECONDS[unit] : undefined;
}

/** Returns the date and the time of day of `instant` in `timeZone`. */
export function getLocalTime(instant, timeZone = "UTC") {
  // The Swedish locale writes ISO 8601.
  const [date, time] = new Date(instant).toLocaleString("sv-SE", { timeZone }).split(" ");
  return { date: date.padStart(10, "0"), time };
}

/** Returns every period from the earliest to the latest of `dates`, or only the last `limit` of them. */
export function listPeriods(dates, interval, limit) {
  const sortedDates = dates.toSorted();
  const periods = [];
  for (let date = sortedDates.at(-1); date >= sortedDates[0] && periods.length < limit;) {
    periods.push(date);
    date = addPeriods(date, -1, interval);
  }
  return periods.reverse();
}

/** Like `listPeriods`, for the names of `hours`, which are times with the offset of `timeZone`. */
export function listHours(hours, timeZone, limit) {
  const names = new Map(hours.map((hour) => [Date.parse(hour), hour]));
  const [starts, periods] = [[...names.keys()].sort((left, right) => left - right), []];
  for (let start = starts.at(-1); start >= starts[0] && periods.length < limit; start -= UNIT_SECONDS.h * 1000) {
    periods.push(names.get(start) ?? formatLocalInstant(start, timeZone));
  }
  return periods.reverse();
}

function formatLocalInstant(instant, timeZone) {
  const { date, time } = getLocalTime(instant, timeZone);
  const offset = Date.parse(`${date}T${time}Z`) - instant;
  return `${date}T${time}${offset < 0 ? "-" : "+"}${new Date(Math.abs(offset)).toISOString().slice(11, 16)}`;
}

export function formatPeriod(date, interval) {
  if (interval === "hour") return `${formatPeriod(date.slice(0, 10), "day")} ${date.slice(11, 16)}`;
  return (interval === "month" ? monthFormat : dayFormat).format(new Date(date));
}
