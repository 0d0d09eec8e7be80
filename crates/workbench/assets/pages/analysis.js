// The page of one analysis. Every edit updates the URL and runs the query again, which cancels the previous run.

import { ANALYSES } from "../analyses/index.js";
import { Report } from "../analyses/report.js";
import { hideTooltip } from "../charts/frame.js";
import { createErrorNotice, createStatusLine, createWarning } from "../controls/status.js";
import { createButton, createCard, createEmptyState, createPageHeader, showToast } from "../controls/widgets.js";
import { RequestSlot, runQuery } from "../lib/api.js";
import { downloadCsv } from "../lib/csv.js";
import { html, setChildren } from "../lib/dom.js";
import { cloneJson, parseJson } from "../lib/json.js";
import { formatRoute, replaceRoute } from "../lib/route.js";
import { listMainEventTypes } from "../lib/suggestions.js";
import { QueryEditor, parseQuery } from "./query_editor.js";
import { openSaveDialog } from "./saved.js";

/** Lets a burst of edits, such as typing a date, run as one query. */
const RUN_DELAY_MILLISECONDS = 200;

/** The last URL parameters of each analysis and dataset, so that leaving a page does not lose its query. */
const drafts = new Map();

class AnalysisPage {
  #title = html.span({});
  #csvButton = createButton("CSV", () => this.#downloadCsv(), { icon: "download" });
  #runButton = createButton("Run", () => this.#run(), { icon: "run", variant: "run primary" });
  #cancelButton = createButton("Cancel", () => this.#cancel(), { icon: "stop", variant: "run" });
  #status = html.div({});
  #results = html.div({ class: "page-body results" });
  #report = null;
  #runTimer = 0;

  constructor({ dataset, signal, query, view, name }) {
    Object.assign(this, {
      dataset,
      query,
      view,
      name,
      analysis: ANALYSES.get(query.type),
      slot: new RequestSlot(signal),
    });
    const [onChange, onReplace] = [() => this.#scheduleRun(), (text) => this.#replaceQuery(text)];
    this.editor = new QueryEditor({ dataset, analysis: this.analysis, query, onChange, onReplace });
    const main = html.div({ class: "page" }, this.#createHeader(), this.#results, this.#status);
    this.element = html.div({ class: "analysis" }, this.editor.element, main);
    signal.addEventListener("abort", () => clearTimeout(this.#runTimer));
    this.#updateRoute();
    this.#run();
  }

  #getParameters() {
    const view = Object.keys(this.view).length > 0 ? JSON.stringify(this.view) : undefined;
    return { dataset: this.dataset.name, name: this.name, query: JSON.stringify(this.query), view };
  }

  #updateRoute() {
    drafts.set(`${this.query.type}/${this.dataset.name}`, this.#getParameters());
    replaceRoute(this.query.type, this.#getParameters());
    setChildren(this.#title, this.name ?? this.analysis.title);
  }

  #replaceQuery(text) {
    const query = parseQuery(text, [...ANALYSES.keys()]);
    if (query.type !== this.query.type) {
      location.hash = formatRoute(query.type, { dataset: this.dataset.name, query: text });
      return;
    }
    this.query = this.editor.query = query;
    this.#scheduleRun();
  }

  #scheduleRun() {
    this.#updateRoute();
    this.slot.abort();
    this.#setRunning(true);
    clearTimeout(this.#runTimer);
    this.#runTimer = setTimeout(() => this.#run(), RUN_DELAY_MILLISECONDS);
  }

  async #run() {
    const [signal, query] = [this.slot.start(), cloneJson(this.query)];
    this.#setRunning(true);
    try {
      const response = await runQuery(this.dataset, query, signal);
      this.#showReport(new Report(this.dataset, query, response, this.view, () => this.#changeView()));
    } catch (error) {
      if (!signal.aborted) this.#showFailure(createErrorNotice(error), error.message);
    }
  }

  #cancel() {
    clearTimeout(this.#runTimer);
    this.slot.abort();
    this.#showFailure(createCard({}, createEmptyState("Query cancelled", "Press Run, or change the query.")));
  }

  #changeView() {
    this.#updateRoute();
    this.#renderReport();
  }

  #showReport(report) {
    this.#report = report;
    this.#renderReport();
    setChildren(this.#status, createStatusLine(report.response, "Click a number to see the users behind it"));
    this.editor.markInvalidField();
    this.#setRunning(false);
  }

  #showFailure(content, message) {
    this.#report = null;
    setChildren(this.#results, content);
    setChildren(this.#status);
    this.editor.markInvalidField(message);
    this.#setRunning(false);
  }

  #renderReport() {
    const { rows, warnings, truncated, total } = this.#report.response;
    hideTooltip();
    setChildren(
      this.#results,
      warnings.map(createWarning),
      truncated && createWarning("The result has more rows than its limit. Raise it under Limits to get the rest."),
      rows.length > 0 || total?.conversions > 0
        ? this.analysis.createResult(this.#report)
        : createCard(
            {},
            createEmptyState("No matching events", "Widen the date range, or remove a condition or a user filter."),
          ),
    );
  }

  #setRunning(isRunning) {
    this.#results.ariaBusy = isRunning ? "true" : null;
    this.#csvButton.disabled = isRunning || !this.#report?.rows.length;
    this.#runButton.hidden = isRunning;
    this.#cancelButton.hidden = !isRunning;
  }

  #createHeader() {
    const copyLink = () =>
      navigator.clipboard.writeText(location.href).then(
        () => showToast("Link copied"),
        () => showToast("Copy the link from the address bar"),
      );
    const actions = [
      createButton("Save", () => this.#save(), { icon: "saved" }),
      createButton("Copy link", copyLink, { icon: "link" }),
    ];
    return createPageHeader(
      this.#title,
      this.analysis.summary,
      actions,
      this.#csvButton,
      this.#runButton,
      this.#cancelButton,
    );
  }

  #downloadCsv() {
    downloadCsv(`${this.dataset.name}-${this.query.type}.csv`, this.analysis.buildCsv(this.#report));
  }

  #save() {
    openSaveDialog({ page: this.query.type, ...this.#getParameters() }, (name) => {
      this.name = name;
      this.#updateRoute();
      showToast("Query saved");
    });
  }
}

export async function createAnalysisPage({ page, dataset, parameters, signal }) {
  const {
    query: text,
    view = "{}",
    name,
  } = parameters.query ? parameters : (drafts.get(`${page}/${dataset.name}`) ?? {});
  const query = text
    ? parseQuery(text, [page])
    : ANALYSES.get(page).createQuery(dataset, await listMainEventTypes(dataset));
  signal.throwIfAborted();
  return new AnalysisPage({ dataset, signal, query, view: { ...parseJson(view) }, name }).element;
}
