// The query types that have a page. Each exports:
//
// - `title` and `summary`;
// - `createQuery(dataset, eventTypes)`, a first query that suits the data;
// - `createBuilder(form, query)`, the controls of its own fields;
// - `createResult(report)` and `buildCsv(report)`, for a response that has rows;
// - optionally `completeQuery(query, {keepsRows})`, which sets the absent fields that the page needs, with `keepsRows` only
//   those that leave the rows as they are;
// - optionally `viewFields`, the fields of the query by their former names in a view;
// - optionally `loadWarnings(report)`, for what only further queries reveal.

import * as attribution from "./attribution.js";
import * as count from "./count.js";
import * as frequency from "./frequency.js";
import * as funnel from "./funnel.js";
import * as paths from "./paths.js";
import * as retention from "./retention.js";

export const ANALYSES = new Map(Object.entries({ count, funnel, retention, paths, attribution, frequency }));
