// Opens the page that the URL names, inside the navigation that all pages share.

import { ANALYSES } from "./analyses/index.js";
import { hideTooltip } from "./charts/frame.js";
import { createIcon } from "./controls/icons.js";
import { createErrorNotice } from "./controls/status.js";
import { createButton, createCard, createEmptyState, createSelect } from "./controls/widgets.js";
import { RequestSlot, callApi, getToken, setToken } from "./lib/api.js";
import { html, setChildren } from "./lib/dom.js";
import { addTableColumns } from "./lib/properties.js";
import { acceptRouteOwner, checkRouteOwner, formatRoute, readRoute } from "./lib/route.js";
import { createAnalysisPage } from "./pages/analysis.js";
import { createClusterPage } from "./pages/cluster.js";
import { createDashboardsPage } from "./pages/dashboards.js";
import { createSavedPage } from "./pages/saved.js";
import { createSchedulesPage } from "./pages/schedules.js";
import { createSignInPage } from "./pages/sign_in.js";
import { createSqlPage } from "./pages/sql.js";
import { createTablesPage } from "./pages/tables.js";
import { createUsersPage } from "./pages/users.js";

const DEFAULT_PAGE = "funnel";
const PAGES = new Map([
  ...[...ANALYSES].map(([page, { title }]) => [
    page,
    { title, section: "Analyses", create: createAnalysisPage, needsDataset: true },
  ]),
  ["sql", { title: "SQL", section: "Analyses", create: createSqlPage, needsDataset: true }],
  ["users", { title: "Users", section: "Browse", create: createUsersPage, needsDataset: true }],
  ["saved", { title: "Saved", section: "Browse", create: createSavedPage, needsDataset: true }],
  ["dashboards", { title: "Dashboards", section: "Browse", create: createDashboardsPage, needsDataset: true }],
  ["tables", { title: "Tables", section: "Browse", create: createTablesPage, needsDataset: true }],
  ["schedules", { title: "Schedules", section: "Browse", create: createSchedulesPage, needsDataset: true }],
  ["cluster", { title: "Cluster", section: "Browse", create: createClusterPage }],
]);

const firstToken = getToken();
/** Leaving a page aborts its requests. */
const pageSlot = new RequestSlot();

function createNavigation(currentPage, datasets, datasetName) {
  const createLink = ([page, { title }]) =>
    html.a(
      { href: formatRoute(page, { dataset: datasetName }), "aria-current": page === currentPage && "page" },
      createIcon(page),
      title,
    );
  const sections = Map.groupBy(PAGES, ([, { section }]) => section);
  const openDataset = (dataset) => (location.hash = formatRoute(currentPage, { dataset }));
  return html.nav(
    {},
    html.div({ class: "brand" }, html.img({ src: "assets/icon.svg", alt: "" }), "userseq"),
    datasets.length > 0 &&
      createSelect(
        "Dataset",
        datasets.map(({ name }) => [name, name]),
        datasetName,
        openDataset,
      ),
    [...sections].map(([section, pages]) => [html.h2({}, section), pages.map(createLink)]),
    getToken() && createButton("Sign out", () => setToken(null), { variant: "quiet" }),
  );
}

function describeMissingDataset(name) {
  if (name)
    return [`No dataset named “${name}”`, "It does not exist, or your token does not cover it. Choose another."];
  if (getToken())
    return ["No datasets for this token", "None exists yet, or the token covers none. Ask an administrator."];
  return [
    "No datasets yet",
    "Load files with ",
    html.code({}, "userseq load NAME FILE..."),
    ", then reload this page.",
  ];
}

/** Removes the previous page at once, since the navigation already names the next. */
function showLoadingState() {
  hideTooltip();
  document.querySelectorAll("dialog").forEach((dialog) => dialog.close());
  const placeholder = html.div({ class: "page-body", "aria-busy": "true" }, createEmptyState("Loading…"));
  document.querySelector("nav + main")?.replaceChildren(placeholder);
}

/** Without a quorum, a secured node serves only its status, which a page that needs no dataset can still show. */
async function listDatasets(isRequired, signal) {
  try {
    return (await callApi("datasets", { signal })).datasets;
  } catch (error) {
    if (isRequired || error.code !== "no_quorum") throw error;
    return [];
  }
}

async function openRoute() {
  checkRouteOwner();
  const [signal, route] = [pageSlot.start(), readRoute()];
  const page = PAGES.has(route.page) ? route.page : DEFAULT_PAGE;
  const { title, create, needsDataset } = PAGES.get(page);
  showLoadingState();
  let [datasets, datasetName, content] = [[], route.parameters.dataset, null];
  try {
    datasets = await listDatasets(needsDataset, signal);
    if (getToken()) acceptRouteOwner();
    datasetName ??= datasets[0]?.name;
    const dataset = datasets.map(addTableColumns).find(({ name }) => name === datasetName);
    content =
      dataset || !needsDataset
        ? await create({ page, dataset, parameters: route.parameters, signal })
        : html.div({ class: "page-body" }, createCard({}, createEmptyState(...describeMissingDataset(datasetName))));
  } catch (error) {
    if (error.code === "unauthorized") return setChildren(document.body, createSignInPage(error));
    const message = error.code ? error.message : `This link is incomplete or invalid: ${error.message}`;
    content = html.div({ class: "page-body" }, createErrorNotice({ code: error.code, message }, openRoute));
  }
  if (signal.aborted) return;
  document.title = `${title} · userseq`;
  // A toast may confirm the action that changed the route.
  const toasts = [...document.querySelectorAll("body > .toast")];
  setChildren(document.body, createNavigation(page, datasets, datasetName), html.main({}, content), toasts);
}

addEventListener("hashchange", openRoute);
// A page from the back-forward cache may have the state of an earlier token.
addEventListener("pageshow", ({ persisted }) => persisted && getToken() !== firstToken && location.reload());
openRoute();
