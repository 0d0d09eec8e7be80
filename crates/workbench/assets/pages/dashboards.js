// The list of a dataset's dashboards, and the dialog that saves one.

import { createTable, createTextColumn } from "../charts/table.js";
import { createNameInput, openPrompt } from "../controls/prompt.js";
import { createButton, createCard, createEmptyState, createIconButton, createPageHeader } from "../controls/widgets.js";
import { callApi, formatItemPath } from "../lib/api.js";
import { html } from "../lib/dom.js";
import { describeVisibility, findLocalName } from "../lib/namespaces.js";
import { formatRoute } from "../lib/route.js";
import { listReports } from "../lib/saved_queries.js";
import { createDashboardPage } from "./dashboard.js";
import {
  RENAME_REMEDIES,
  createActionColumn,
  createItemList,
  createNameColumn,
  deleteRenamedItem,
} from "./item_list.js";

/** `dashboard` is the one to change, if any. `onSuccess` receives the name under which it was saved. */
function openDashboardDialog(dataset, reports, dashboard, onSuccess) {
  const nameInput = createNameInput(dashboard?.name);
  const names = reports.flatMap(({ name }) => findLocalName(name, dashboard?.name) ?? []);
  const chosenNames = new Set(dashboard?.reports.filter((name) => names.includes(name)));
  const createCheckbox = (name) => {
    const onchange = ({ target }) => (target.checked ? chosenNames.add(name) : chosenNames.delete(name));
    return html.label({}, html.input({ type: "checkbox", checked: chosenNames.has(name), onchange }), name);
  };
  const choices = html.div(
    { class: "dashboard-choices" },
    [...new Set([...chosenNames, ...names])].map(createCheckbox),
  );
  openPrompt({
    title: "Save dashboard",
    note: "It shows the saved queries in the order in which you choose them.",
    nameInput,
    controls: [nameInput, choices],
    knownNames: dashboard ? [dashboard.name] : [],
    submit: async ({ name, ...options }) => {
      // With the owner, only those who can delete the original can save it under another name.
      const body = { reports: [...chosenNames], owner: dashboard?.owner };
      const remedies = dashboard && name !== dashboard.name ? RENAME_REMEDIES : undefined;
      const path = formatItemPath(dataset, "dashboards", name);
      // The server resolves the suffix of `name`, which may then be the name of the original.
      return (await callApi(path, { ...options, method: "PUT", body, remedies })).name;
    },
    onSuccess,
  });
}

/** With the parameter `name`, the page is that of one dashboard. */
export function createDashboardsPage(options) {
  const { page, dataset, parameters, signal } = options;
  if (parameters.name) return createDashboardPage(options);

  const editDashboard = (dashboard) => {
    const finishEdit = (name) =>
      runAction(
        () => dashboard && name !== dashboard.name && deleteRenamedItem(dataset, "dashboards", dashboard.name, name),
      );
    runAction(async () => openDashboardDialog(dataset, await listReports(dataset, signal), dashboard, finishEdit));
  };
  const deleteDashboard = ({ name }) =>
    confirm(`Delete “${name}”?`) && callApi(formatItemPath(dataset, "dashboards", name), { method: "DELETE", signal });
  const columns = [
    createNameColumn(({ name }) => html.a({ href: formatRoute(page, { dataset: dataset.name, name }) }, name)),
    createTextColumn("Saved queries", (dashboard) => dashboard.reports.join(", ")),
    createTextColumn("Owner", (dashboard) => dashboard.owner),
    createActionColumn((dashboard) => [
      createIconButton("rename", `Edit ${dashboard.name}`, () => editDashboard(dashboard)),
      createIconButton("remove", `Delete ${dashboard.name}`, () => runAction(() => deleteDashboard(dashboard))),
    ]),
  ];

  async function loadDashboards() {
    const { dashboards } = await callApi(`datasets/${dataset.name}/dashboards`, { signal });
    const emptyState = createEmptyState("No dashboards", "Save some queries, then press New.");
    return createCard({}, dashboards.length > 0 ? createTable(columns, dashboards) : emptyState);
  }

  const { element, runAction } = createItemList(loadDashboards, signal);
  const newButton = createButton("New", () => editDashboard(), { icon: "add" });
  const header = createPageHeader("Dashboards", describeVisibility("its dashboards"), newButton);
  return html.div({ class: "page" }, header, element);
}
