// Line icons on a 16 by 16 grid.

import { svg } from "../lib/dom.js";

const PATHS = {
  count: "M2 12l3.5-4.5 3 2.5L14 3.5M10.5 3.5H14V7",
  funnel: "M2 3h12L9.5 8.5V13l-3-1.5v-3z",
  retention: "M2.5 2.5h11v3.7h-3.7v3.6H6.2v3.7H2.5zM6.2 2.5v7.3M9.8 2.5v3.7M2.5 6.2h7.3M2.5 9.8h3.7",
  paths: "M2 8h3c3 0 3-4.5 6-4.5h3M5 8c3 0 3 4.5 6 4.5h3M5 8h9",
  attribution: "M8 2a6 6 0 1 0 6 6H8zM10.5 1.8v3.7h3.7a5 5 0 0 0-3.7-3.7z",
  frequency: "M3 13.5V7M6.3 13.5V2.5M9.7 13.5V6M13 13.5V10",
  sql: "M3 4.5L6.5 8 3 11.5M8.5 12H13",
  users: "M8 8a2.75 2.75 0 1 0 0-5.5A2.75 2.75 0 0 0 8 8zM2.5 14c.5-2.5 2.7-3.7 5.5-3.7s5 1.2 5.5 3.7",
  saved: "M4 2h8v12l-4-3-4 3z",
  dashboards: "M2.5 2.5H7V9H2.5zM9 2.5h4.5V5H9zM2.5 11H7v2.5H2.5zM9 7h4.5v6.5H9z",
  schedules: "M8 2a6 6 0 1 0 0 12A6 6 0 0 0 8 2zM8 4.5V8l2.5 1.5",
  tables: "M2.5 3h11v10h-11zM2.5 6.5h11M6.5 3v10",
  any: "M2 8h3.5L9 4h5M5.5 8L9 12h5",
  unlink: "M7 4.5l1-1a3.18 3.18 0 0 1 4.5 4.5l-1 1M9 11.5l-1 1A3.18 3.18 0 0 1 3.5 8l1-1M3 3l10 10",
  cluster: "M2.5 2.5h11V7h-11zM2.5 9h11v4.5h-11zM5 4.75h.01M5 11.25h.01",
  add: "M8 3.5v9M3.5 8h9",
  remove: "M4.5 4.5l7 7M11.5 4.5l-7 7",
  filter: "M2.5 4.5h11M4.5 8h7M6.5 11.5h3",
  up: "M8 12.5v-9M4.5 7L8 3.5 11.5 7",
  rename: "M3 13l.7-3L11 2.7 13.3 5 6 12.3zM9.5 4.2l2.3 2.3",
  check: "M3.5 8.5l3 3 6-7",
  link: "M6.5 9.5l3-3M7 4.5l1-1a3.18 3.18 0 0 1 4.5 4.5l-1 1M9 11.5l-1 1A3.18 3.18 0 0 1 3.5 8l1-1",
  download: "M8 2.5v8M4.5 7.5L8 11l3.5-3.5M3 13.5h10",
  run: "M5 3l8 5-8 5z",
  stop: "M4 4h8v8H4z",
};

export function createIcon(name) {
  return svg.svg({ class: "icon", viewBox: "0 0 16 16", "aria-hidden": "true" }, svg.path({ d: PATHS[name] }));
}
