// The results of a dashboard's reports. Each runs as a query of its own, and states its own snapshot.

import { ANALYSES } from "../analyses/index.js";
import { Report, fetchResult } from "../analyses/report.js";
import { createStatusLine, createWarning, loadInto } from "../controls/status.js";
import { createButton, createCard, createEmptyState, createPageHeader } from "../controls/widgets.js";
import { callApi, formatItemPath } from "../lib/api.js";
import { html, setChildren } from "../lib/dom.js";
import { cloneJson } from "../lib/json.js";
import { formatRoute, navigateTo } from "../lib/route.js";

const ARGUMENT_PREFIX = "param.";

/** `hasArguments` says that the query is not the saved one, so its link must not offer to replace that. */
function createTile(dataset, { name, query, view: savedView }, hasArguments, signal) {
  const [analysis, view, body] = [ANALYSES.get(query.type), { ...savedView }, html.div({ class: "stack" })];
  if (!analysis || query.sample) {
    const notice = createWarning("A list of users has no chart. Download it under Saved.");
    return html.section({ class: "stack dashboard-tile" }, html.h2({}, name), notice);
  }
  const parameters = {
    dataset: dataset.name,
    name: hasArguments ? undefined : name,
    query: JSON.stringify(query),
    view: savedView && JSON.stringify(savedView),
  };

  function renderReport(report, loadedWarnings) {
    const { rows, warnings, truncated, total } = report.response;
    const hasContent = rows.length > 0 || total?.conversions > 0;
    return [
      warnings.map(createWarning),
      loadedWarnings,
      truncated && query.type !== "paths" && createWarning("The result has more groups than its limit."),
      hasContent ? analysis.createResult(report) : createCard({}, createEmptyState("No matching events")),
      createStatusLine(report.response),
    ];
  }

  async function loadReport(shownQuery) {
    const report = new Report({
      dataset,
      query: shownQuery,
      ...(await fetchResult(dataset, shownQuery, signal)),
      view,
      signal,
      onViewChange: () => setChildren(body, renderReport(report, loadedWarnings)),
      onQueryChange: (field, value) => loadInto(body, signal, () => loadReport({ ...shownQuery, [field]: value })),
    });
    const loadedWarnings = await analysis.loadWarnings?.(report);
    return renderReport(report, loadedWarnings);
  }

  loadInto(body, signal, async () => {
    const shownQuery = cloneJson(query);
    analysis.completeQuery?.(shownQuery);
    return loadReport(shownQuery);
  });
  const title = html.h2({}, html.a({ href: formatRoute(query.type, parameters) }, name));
  return html.section({ class: "stack dashboard-tile" }, title, body);
}

/** Returns the inputs of the parameters of `reports`. An empty one leaves each report its default. */
function createArgumentForm(reports, argumentPairs, onSubmit) {
  const names = new Set(reports.flatMap(({ parameters = {} }) => Object.keys(parameters)));
  const values = new Map(argumentPairs);
  const createInput = (name) => {
    const key = ARGUMENT_PREFIX + name;
    return html.label({}, name, html.input({ name: key, value: values.get(key), placeholder: "Default" }));
  };
  const onsubmit = (event) => {
    event.preventDefault();
    onSubmit(Object.fromEntries(new FormData(event.target)));
  };
  const submitButton = html.button({ class: "button primary" }, "Apply");
  return (
    names.size > 0 && html.form({ class: "dashboard-arguments", onsubmit }, [...names].map(createInput), submitButton)
  );
}

export async function createDashboardPage({ page, dataset, parameters, signal }) {
  const { name } = parameters;
  const argumentPairs = Object.entries(parameters).filter(([key]) => key.startsWith(ARGUMENT_PREFIX));
  const path = `${formatItemPath(dataset, "dashboards", name)}?${new URLSearchParams(argumentPairs)}`;
  const { reports, missing_reports } = await callApi(path, { signal });
  const hasArguments = ({ parameters = {} }) =>
    argumentPairs.some(([key]) => Object.hasOwn(parameters, key.slice(ARGUMENT_PREFIX.length)));
  const applyArguments = (values) => navigateTo(page, { dataset: dataset.name, name, ...values });
  const refreshButton = createButton("Refresh", () => navigateTo(page, parameters), { icon: "run" });
  return html.div(
    { class: "page" },
    createPageHeader(name, "Click a title to change its query.", refreshButton),
    html.div(
      { class: "page-body" },
      createArgumentForm(reports, argumentPairs, applyArguments),
      missing_reports.map((reportName) => createWarning(`The saved query “${reportName}” no longer exists.`)),
      reports.map((report) => createTile(dataset, report, hasArguments(report), signal)),
    ),
  );
}
