// The list of a dataset's reports, and the dialog that saves one.

import { ANALYSES } from "../analyses/index.js";
import { createTable, createTextColumn } from "../charts/table.js";
import { createNameInput, openPrompt } from "../controls/prompt.js";
import {
  copyLink,
  createButton,
  createCard,
  createEmptyState,
  createIconButton,
  createPageHeader,
  showToast,
} from "../controls/widgets.js";
import { callApi, formatItemPath, isAlreadyExistsError } from "../lib/api.js";
import { downloadFile } from "../lib/csv.js";
import { describeDependents } from "../lib/dependents.js";
import { html } from "../lib/dom.js";
import { formatIdentifier } from "../lib/format.js";
import { describeVisibility } from "../lib/namespaces.js";
import { formatRoute } from "../lib/route.js";
import { copyReport, listLocalQueries, listReports, moveLocalQuery, saveReport } from "../lib/saved_queries.js";
import {
  RENAME_REMEDIES,
  confirmAction,
  createActionColumn,
  createItemList,
  createNameColumn,
  deleteRenamedItem,
} from "./item_list.js";

const SHARING_NOTE = describeVisibility("its saved queries");
const DOWNLOAD_REMEDIES = { too_large: "Open the query, set its limit under Limits or narrow it, and save it again." };

/** Resolves to the sentences on what stops working if `report` is deleted or renamed. */
async function listRemovalEffects(dataset, { name, has_link }, signal) {
  const dependents = await describeDependents(dataset, { kind: "saved query", name }, "This breaks", signal);
  return [has_link && "Its CSV link is revoked.", dependents].filter(Boolean);
}

/**
 * Asks before the report `name` is replaced, if anything depends on it. With `isOtherQuery`, the new one is no edit of it,
 * so its link is revoked: whoever has that must not get the rows of another query.
 */
async function confirmReportReplacement(dataset, { name, isCreateOnly, signal }, isOtherQuery) {
  const report = !isCreateOnly && (await listReports(dataset, signal)).find((other) => other.name === name);
  if (!report) return;
  const effects = [
    // The pointers of parameters may mean other values in another query, so they do not outlast theirs.
    report.parameters && `Replacing “${name}” removes its parameters. Links and schedules that set them will fail.`,
    isOtherQuery && report.has_link && `The CSV link of “${name}” is revoked.`,
    isOtherQuery &&
      (await describeDependents(dataset, { kind: "saved query", name }, "The rows of this query will go to", signal)),
  ].filter(Boolean);
  if (effects.length > 0 && !confirm(effects.join("\n"))) throw new Error("Choose another name.");
}

/** Asks for the name of `entry`, saves it, and passes the name to `onSave`. `reports` are those that exist. */
export function openSaveDialog(dataset, reports, entry, onSave) {
  openPrompt({
    title: "Save query",
    note: SHARING_NOTE,
    nameInput: createNameInput(entry.name),
    knownNames: reports.map(({ name }) => name),
    submit: async ({ name, ...options }) => {
      await confirmReportReplacement(dataset, { name, ...options }, name !== entry.name);
      return saveReport(dataset, { ...entry, name }, { ...options, revokesLink: name !== entry.name });
    },
    onSuccess: ({ name }) => onSave(name),
  });
}

/** `query` and `view` are JSON text. */
function createQueryLink(page, dataset, { name, query, view }) {
  return html.a({ href: formatRoute(page, { dataset: dataset.name, name, query, view }) }, name);
}

export function createSavedPage({ dataset, signal }) {
  const createName = ({ name, query, view }) =>
    ANALYSES.has(query.type) && !query.sample
      ? createQueryLink(query.type, dataset, { name, query: JSON.stringify(query), view: view && JSON.stringify(view) })
      : name;

  /** It copies the newest version, which may be later than the one on screen. */
  async function openRenameDialog({ name, has_link }) {
    const effects = await listRemovalEffects(dataset, { name, has_link }, signal);
    const submit = async (options) => {
      if (options.name === name) return name;
      const report = (await listReports(dataset, options.signal)).find((other) => other.name === name);
      if (!report) throw new Error(`“${name}” no longer exists`);
      await confirmReportReplacement(dataset, options, true);
      return (await copyReport(dataset, report, { ...options, remedies: RENAME_REMEDIES })).name;
    };
    const finishRename = async (newName) => {
      await deleteRenamedItem(dataset, "reports", name, newName);
      showToast("Query renamed");
    };
    openPrompt({
      title: "Rename query",
      note: [...effects, "Scripts that use the old name stop working."].join(" "),
      nameInput: createNameInput(name),
      knownNames: [],
      submit,
      onSuccess: (newName) => runAction(() => newName !== name && finishRename(newName)),
    });
  }

  function createButtons({ name, has_link }) {
    const path = formatItemPath(dataset, "reports", name);
    const confirmReplacement = () => confirm(`Revoke the current CSV link of “${name}” and create another?`);
    const createLink = async (isCreateOnly = !has_link) => {
      if (!isCreateOnly && !confirmReplacement()) return;
      try {
        const link = await callApi(`${path}/link`, { method: "POST", signal, isCreateOnly });
        await copyLink(new URL(`.${link.path}`, location.href).href);
      } catch (error) {
        if (!isAlreadyExistsError(error)) throw error;
        await createLink(false);
      }
    };
    const revokeLink = () =>
      confirm(`Revoke the CSV link of “${name}”? It cannot be restored.`) &&
      callApi(`${path}/link`, { method: "DELETE", signal });
    const deleteReport = async () =>
      confirmAction(`Delete “${name}”?`, ...(await listRemovalEffects(dataset, { name, has_link }, signal))) &&
      callApi(path, { method: "DELETE", signal });
    const createAction = (icon, label, action) => createIconButton(icon, `${label} ${name}`, () => runAction(action));
    return [
      has_link && createAction("unlink", "Revoke the CSV link of", revokeLink),
      createAction("link", "Create a secret CSV link to", createLink),
      createAction("download", "Download", () =>
        downloadFile(`${name}.csv`, `${path}/result?format=csv`, signal, DOWNLOAD_REMEDIES),
      ),
      createAction("rename", "Rename", () => openRenameDialog({ name, has_link })),
      createAction("remove", "Delete", deleteReport),
    ];
  }

  const columns = [
    createNameColumn(createName),
    createTextColumn("Analysis", ({ query }) => ANALYSES.get(query.type)?.title ?? formatIdentifier(query.type)),
    createTextColumn("Owner", (report) => report.owner),
    createTextColumn(
      "Saved",
      (report) => report.saved_at,
      (time) => new Date(time).toLocaleString(),
    ),
    createActionColumn(createButtons),
  ];
  const localColumns = [
    createNameColumn((entry) => createQueryLink(entry.page, dataset, entry)),
    createActionColumn((entry) => [
      createButton("Move to the cluster", () => runAction(() => moveLocalQuery(dataset, entry, signal))),
      createIconButton("remove", `Delete ${entry.name}`, () =>
        runAction(() => confirm(`Delete “${entry.name}”?`) && localStorage.removeItem(entry.key)),
      ),
    ]),
  ];

  async function loadLists() {
    const [reports, localQueries] = [await listReports(dataset, signal), listLocalQueries(dataset)];
    const emptyState = createEmptyState("No saved queries", "Open an analysis and press Save.");
    return [
      createCard({}, reports.length > 0 ? createTable(columns, reports) : emptyState),
      localQueries.length > 0 && createCard({ title: "Only in this browser" }, createTable(localColumns, localQueries)),
    ];
  }

  const { element, runAction } = createItemList(loadLists, signal);
  return html.div({ class: "page" }, createPageHeader("Saved queries", SHARING_NOTE), element);
}
