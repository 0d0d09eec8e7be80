// The results of a dashboard's reports. Each runs as a query of its own, and states its own snapshot.

import { ANALYSES } from "../analyses/index.js";
import { Report, fetchResult } from "../analyses/report.js";
import { createStatusLine, createWarning, loadInto } from "../controls/status.js";
import { createButton, createCard, createEmptyState, createPageHeader } from "../controls/widgets.js";
import { callApi, formatItemPath } from "../lib/api.js";
import { html, setChildren } from "../lib/dom.js";
import { formatValue, toList } from "../lib/format.js";
import { cloneJson } from "../lib/json.js";
import { describeForeignItem, getNamespaceSuffix } from "../lib/namespaces.js";
import { formatRoute, navigateTo } from "../lib/route.js";

const ARGUMENT_PREFIX = "param.";

/** Returns the value that the parameter `name` has in the query of `report`, as text. */
function formatArgument({ query, parameters }, name) {
  const keys = parameters[name][0].split("/").slice(1);
  const value = keys.reduce((part, key) => part[key.replaceAll("~1", "/").replaceAll("~0", "~")], query);
  return toList(value).map(formatValue).join(", ");
}

/** `linkName` is the name under which the query opens. It is undefined if the query is not the saved one. */
function createTile(dataset, savedReport, linkName, signal) {
  const { name, query, view: savedView } = savedReport;
  const [analysis, view, body] = [ANALYSES.get(query.type), { ...savedView }, html.div({ class: "stack" })];
  if (!analysis || query.sample) {
    const notice = createWarning("A list of users has no chart. Download it under Saved.");
    return html.section({ class: "stack dashboard-tile" }, html.h2({}, name), notice);
  }
  const parameters = {
    dataset: dataset.name,
    name: linkName,
    query: JSON.stringify(query),
    view: savedView && JSON.stringify(savedView),
  };

  function renderReport(report, loadedWarnings) {
    const { warnings, truncated } = report.response;
    return [
      warnings.map(createWarning),
      loadedWarnings,
      truncated && query.type !== "paths" && createWarning("The result has more groups than its limit."),
      report.hasContent ? analysis.createResult(report) : createCard({}, createEmptyState("No matching events")),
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
    analysis.completeQuery?.(shownQuery, { keepsRows: true });
    return loadReport(shownQuery);
  });
  const title = html.h2({}, html.a({ href: formatRoute(query.type, parameters) }, name));
  const values = Object.keys(savedReport.parameters ?? {}).map((key) => `${key}: ${formatArgument(savedReport, key)}`);
  const subtitle = values.length > 0 && html.small({}, values.join(" · "));
  return html.section({ class: "stack dashboard-tile" }, title, subtitle, body);
}

/** Returns the inputs of the parameters of `reports`, which have no arguments. An empty one leaves each its default. */
function createArgumentForm(reports, argumentPairs, onSubmit) {
  const names = new Set(reports.flatMap(({ parameters = {} }) => Object.keys(parameters)));
  const values = new Map(argumentPairs);
  const createInput = (name) => {
    const key = ARGUMENT_PREFIX + name;
    const users = reports.filter(({ parameters = {} }) => Object.hasOwn(parameters, name));
    const placeholder = [...new Set(users.map((report) => formatArgument(report, name)))].join("; ");
    return html.label({}, name, html.input({ name: key, value: values.get(key), placeholder }));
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
  const path = formatItemPath(dataset, "dashboards", name);
  const savedContent = await callApi(path, { signal });
  const hasArguments = ({ parameters = {} }) =>
    argumentPairs.some(([key]) => Object.hasOwn(parameters, key.slice(ARGUMENT_PREFIX.length)));
  const getLinkName = (report) => (hasArguments(report) ? undefined : report.name + getNamespaceSuffix(name));
  const [tiles, namespaceWarning] = [html.div({ class: "stack" }), describeForeignItem(name)];
  // An invalid argument fails only this part, so that the form can correct it.
  loadInto(tiles, signal, async () => {
    const { reports, missing_reports } =
      argumentPairs.length > 0
        ? await callApi(`${path}?${new URLSearchParams(argumentPairs)}`, { signal })
        : savedContent;
    return [
      missing_reports.map((reportName) => createWarning(`The saved query “${reportName}” no longer exists.`)),
      reports.map((report) => createTile(dataset, report, getLinkName(report), signal)),
    ];
  });
  const applyArguments = (values) => navigateTo(page, { dataset: dataset.name, name, ...values });
  const refreshButton = createButton("Refresh", () => navigateTo(page, parameters), { icon: "run" });
  return html.div(
    { class: "page" },
    createPageHeader(name, "Click a title to change its query.", refreshButton),
    html.div(
      { class: "page-body" },
      createArgumentForm(savedContent.reports, argumentPairs, applyArguments),
      namespaceWarning && createWarning(namespaceWarning),
      tiles,
    ),
  );
}
