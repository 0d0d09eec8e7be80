// Attribution: the credit of each group, with the models side by side.

import { createColumnChart } from "../charts/columns.js";
import { MAX_SERIES, getColor } from "../charts/frame.js";
import { createNumberColumn, createTable, createTextColumn } from "../charts/table.js";
import { createCard, createSelect } from "../controls/widgets.js";
import {
  describeMatcher,
  findMax,
  formatAmount,
  formatCompact,
  formatIdentifier,
  formatNumber,
  formatPercentage,
  sumBy,
} from "../lib/format.js";
import { sumExactly } from "../lib/json.js";
import { listModels } from "./attribution_builder.js";

export { createBuilder } from "./attribution_builder.js";
export const title = "Attribution";
export const summary = "Which touches earn the credit for conversions, under several models";

export function createQuery(dataset, eventTypes) {
  const findProperty = (type) => Object.keys(dataset.properties).find((name) => dataset.properties[name] === type);
  return {
    type: "attribution",
    conversion: { event: eventTypes.at(-1) },
    value: findProperty("decimal"),
    touches: [{ event: eventTypes[eventTypes.length > 2 ? 1 : 0] }],
    models: ["first_touch", "last_touch", "linear", "time_decay"],
    breakdown: [findProperty("string") ?? "event_type"],
  };
}

/** The engine ranks the groups by the measure on screen, so that no limit hides a large one. */
export function completeQuery(query, { keepsRows = false } = {}) {
  if (keepsRows && query.limit != null) return;
  query.rank_by ??= query.value ? "value" : "conversions";
}

/** Links and reports of version 0.3 have the ranking in their view. */
export const viewFields = { metric: "rank_by" };

/** Markov credit is not a sum over users, so it has no sample. */
function createCreditAction(report, { model, group, period, conversions }) {
  const target = {
    title: `${formatIdentifier(model)} credit`,
    count: conversions,
    rows: [{ model, group, period }],
    cell: "/conversions",
  };
  return model === "markov" ? undefined : report.createSampleAction(target);
}

/** Returns each group with `credits`, a map from a model to the group's credit in all periods, largest `metric` first. */
function pivotGroups(report, metric) {
  const addRows = (rows) => {
    const [conversions, value] = ["conversions", "value"].map((name) => sumExactly(rows.map((row) => row[name] ?? 0)));
    return { ...rows[0], ...(rows.length > 1 && { conversions, value }), period: undefined };
  };
  const groups = report.listGroups().map((group) => {
    const credits = [...Map.groupBy(group.rows, (row) => row.model)].map(([model, rows]) => [model, addRows(rows)]);
    return { ...group, credits: new Map(credits), size: sumBy(group.rows, (row) => row[metric]) };
  });
  return groups.sort((left, right) => right.size - left.size);
}

function createSummary(report) {
  const { query, response } = report;
  const { total, unattributed } = response;
  const createLink = (title, name) =>
    report.createSampleLink({ title, count: response[name].conversions, cell: `/${name}/conversions` });
  return report.createTotalTiles([
    { label: "Conversions", value: createLink("Converted", "total"), detail: describeMatcher(query.conversion) },
    query.value && { label: "Value", value: formatAmount(total.value), detail: query.value },
    {
      label: "Attributed",
      value: formatPercentage(1 - unattributed.conversions / total.conversions),
      detail: "of conversions",
    },
    {
      label: "Without a touch",
      value: createLink("Converted without a touch", "unattributed"),
      detail: query.value ? `worth ${formatAmount(unattributed.value)}` : "conversions",
    },
  ]);
}

function createModelChart(report, groups, metric) {
  const chartedGroups = groups.slice(0, MAX_SERIES);
  const createColumn = (name, credit) =>
    credit && {
      title: `${name} · ${formatIdentifier(credit.model)}`,
      value: credit[metric],
      caption: formatCompact(credit[metric]),
      lines: [
        ["Conversions", formatNumber(credit.conversions)],
        ...(report.query.value ? [["Value", formatAmount(credit.value)]] : []),
      ],
      onSelect: createCreditAction(report, credit),
    };
  const series = listModels(report.query).map((model) => ({
    name: formatIdentifier(model),
    columns: chartedGroups.map(({ name, credits }) => createColumn(name, credits.get(model))),
  }));
  return createColumnChart({ label: "Credit by model", categories: chartedGroups, series, formatTick: formatCompact });
}

function createTrendCard(report, metric) {
  const options = listModels(report.query).map((model) => [model, formatIdentifier(model)]);
  const [model, actions] = report.createChoice("model", options, { createControl: createSelect.bind(null, "Model") });
  const label = `${formatIdentifier(model)} credit by ${report.query.interval}`;
  const rows = report.rows.filter((row) => row.model === model);
  const [getValue, getAction] = [(row) => row[metric], (row) => createCreditAction(report, row)];
  const chart = report.createTrendChart({
    label,
    rows,
    getValue,
    getAction,
    formatValue: formatAmount,
    formatTick: formatCompact,
  });
  return createCard(
    { title: label, actions, note: rows.some((row) => row.open || row.partial) && "A dashed period is incomplete." },
    chart,
  );
}

/** Without `rank_by`, each model has its own largest groups, so its credit for the others is unknown. */
function isCutByModel({ query, response }) {
  return response.truncated && !query.rank_by;
}

function createModelTable(report, groups, metric) {
  const createModelColumn = (model, index) => {
    const getCredit = ({ credits }) => credits.get(model)?.[metric] ?? (isCutByModel(report) ? null : 0);
    const format = metric === "conversions" && model.endsWith("_touch") ? formatNumber : formatAmount;
    const column = createNumberColumn(formatIdentifier(model), getCredit, {
      format,
      getAction: ({ credits }) => credits.has(model) && createCreditAction(report, credits.get(model)),
      barRows: groups,
      getBarScale: ({ credits }) => findMax([...credits.values()].map((credit) => credit[metric])),
      barColor: getColor(index),
    });
    return { ...column, footer: format(sumExactly(groups.map((group) => getCredit(group) ?? 0))) };
  };
  const keyColumns =
    report.breakdown.length > 0 ? report.createGroupColumns() : [createTextColumn("Group", ({ name }) => name)];
  keyColumns[0].footer = report.response.truncated ? "Total of these groups" : "Total";
  return createTable([keyColumns, listModels(report.query).map(createModelColumn)], groups, {
    className: "comparison",
  });
}

export function createResult(report) {
  const { query } = report;
  const metrics = Object.entries({ conversions: "Conversions", ...(query.value && { value: "Value" }) });
  const [metric, actions] = report.createQueryChoice("rank_by", metrics, "conversions");
  const groups = pivotGroups(report, metric);
  return [
    createSummary(report),
    groups.length > 0 && [
      createCard(
        { title: "Credit by model", actions, note: report.describeChartLimit(groups) },
        createModelChart(report, groups, metric),
      ),
      query.interval && createTrendCard(report, metric),
      createCard(
        { note: isCutByModel(report) && "Each model lists only its own largest groups." },
        createModelTable(report, groups, metric),
      ),
    ],
  ];
}

/** As in a flat result, each model has a record for the conversions without a touch, so that it adds up to the total. */
export function buildCsv(report) {
  const { query, response, breakdown, isRangeOpen } = report;
  const keys = { group: breakdown.map(() => null), period: query.interval && null };
  const unattributedRows = listModels(query)
    .map((model) => ({ ...response.unattributed, ...keys, model, open: isRangeOpen, isUnattributed: true }))
    .filter((row) => row.conversions > 0);
  return report.buildCsv(
    ["model", "conversions", "value", "is_attributed"],
    (row) => [[row.model, row.conversions, row.value, !row.isUnattributed]],
    [...report.rows, ...unattributedRows],
  );
}
