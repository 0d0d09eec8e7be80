// The page of one analysis. Every edit updates the URL and runs the query again, which cancels the previous run.

import { ANALYSES } from "../analyses/index.js";
import { Report, fetchResult } from "../analyses/report.js";
import { hideTooltip } from "../charts/frame.js";
import { EMPTY_RANGE_MESSAGE } from "../controls/fields.js";
import { createErrorNotice, createStatusLine, createWarning } from "../controls/status.js";
import {
  copyLink,
  createButton,
  createCard,
  createEmptyState,
  createIconButton,
  createPageHeader,
  showToast,
} from "../controls/widgets.js";
import { RequestSlot } from "../lib/api.js";
import { downloadCsv } from "../lib/csv.js";
import { html, setChildren } from "../lib/dom.js";
import { cloneJson, isSameJson, parseJson } from "../lib/json.js";
import { describeForeignItem, getNamespaceSuffix } from "../lib/namespaces.js";
import { formatRoute, pushRoute, replaceRoute } from "../lib/route.js";
import { checkReportTables, listReports } from "../lib/saved_queries.js";
import { listMainEventTypes } from "../lib/suggestions.js";
import { QueryEditor, parseQuery } from "./query_editor.js";
import { openSaveDialog } from "./saved.js";
import { formatAnalysisSql } from "./sql.js";

/** Lets a burst of edits, such as typing a date, run as one query. */
const RUN_DELAY_MILLISECONDS = 200;
const STALE_RESULT_WARNING = "The result is not that of the text in the JSON tab. Press Run or Apply.";

/** The last URL parameters of each analysis and dataset, so that leaving a page does not lose its query. */
const drafts = new Map();
/** Like `drafts`, the unapplied text of the JSON tab and the query that it would replace, as `{text, queryText}`. */
const unappliedTexts = new Map();

class AnalysisPage {
  #title = html.span({});
  #csvButton = createButton("CSV", () => this.#downloadCsv(), { icon: "download" });
  #runButton = createButton("Run", () => this.#runShownQuery(), { icon: "run", variant: "run primary" });
  /** It replaces Run, so it ignores the second click of a double click. */
  #cancelButton = createButton("Cancel", (event) => event.detail < 2 && this.#cancel(), {
    icon: "stop",
    variant: "run",
  });
  #status = html.div({});
  #results = html.div({ class: "page-body results" });
  #staleNotice = html.div({ class: "stack stale-notice" });
  #report = null;
  #runTimer = 0;
  /** Whether CSV was pressed while the query was running. */
  #isDownloadPending = false;

  /** `savedQuery` is the query of the URL, which stands for that of the report `name` until that has loaded. */
  constructor({ dataset, signal, query, savedQuery, view, name }) {
    Object.assign(this, {
      dataset,
      signal,
      query,
      savedQuery,
      view,
      name,
      draftKey: `${query.type}/${dataset.name}`,
      analysis: ANALYSES.get(query.type),
      slot: new RequestSlot(signal),
    });
    const unapplied = unappliedTexts.get(this.draftKey);
    this.editor = new QueryEditor({
      dataset,
      analysis: this.analysis,
      types: [...ANALYSES.keys()],
      query,
      unappliedText: unapplied?.queryText === JSON.stringify(query) ? unapplied.text : undefined,
      onChange: () => this.#scheduleRun(),
      onType: () => this.#handleTyping(),
      onReplace: (newQuery) => this.#replaceQuery(newQuery),
    });
    const main = html.div({ class: "page" }, this.#createHeader(), this.#staleNotice, this.#results, this.#status);
    this.element = html.div({ class: "analysis" }, this.editor.element, main);
    signal.addEventListener("abort", () => clearTimeout(this.#runTimer));
    this.#updateRoute();
    this.#run();
    if (name) this.#loadSavedQuery();
  }

  async #loadSavedQuery() {
    const { name, savedQuery } = this;
    // A failed request only withholds the mark of an unsaved query.
    const reports = await listReports(this.dataset, this.signal).catch(() => []);
    const report = reports.find((other) => other.name === name);
    if (!report || this.savedQuery !== savedQuery) return;
    this.savedQuery = report.query;
    this.#updateTitle();
  }

  #isUnsaved() {
    // The page and the builder add these fields to every query that lacks them.
    const addDefaults = (query) => {
      const copy = { events: {}, ...cloneJson(query) };
      this.analysis.completeQuery?.(copy);
      return copy;
    };
    return Boolean(this.name) && !isSameJson(addDefaults(this.query), addDefaults(this.savedQuery));
  }

  #updateTitle() {
    setChildren(
      this.#title,
      this.#isUnsaved() && html.span({ class: "state warning" }, "Unsaved"),
      this.name ?? this.analysis.title,
    );
  }

  /** A query of another type is no edit of the open report, so it does not take over its name. */
  #getParameters(query = this.query, name = query.type === this.query.type ? this.name : undefined) {
    const hasView = query.type === this.query.type && Object.keys(this.view).length > 0;
    const view = hasView ? JSON.stringify(this.view) : undefined;
    return { dataset: this.dataset.name, name, query: JSON.stringify(query), view };
  }

  #updateRoute(setRoute = replaceRoute) {
    drafts.set(this.draftKey, this.#getParameters());
    setRoute(this.query.type, this.#getParameters());
    this.#updateTitle();
  }

  /** Rendering the builder adds empty fields to the query, and an unapplied text is restored only for an equal query. */
  #handleTyping() {
    if (drafts.get(this.draftKey).query !== JSON.stringify(this.query)) this.#updateRoute();
    this.#updateUnappliedText();
  }

  #updateUnappliedText() {
    unappliedTexts.set(this.draftKey, { text: this.editor.unappliedText, queryText: JSON.stringify(this.query) });
    this.#updateStaleState();
  }

  #updateStaleState() {
    const isStale = this.editor.unappliedText !== undefined;
    setChildren(this.#staleNotice, isStale && createWarning(STALE_RESULT_WARNING));
    this.#csvButton.disabled = isStale || !(this.#results.ariaBusy || this.#report?.hasContent);
  }

  #replaceQuery(query, name) {
    unappliedTexts.delete(this.draftKey);
    if (query.type !== this.query.type) {
      location.hash = formatRoute(query.type, this.#getParameters(query, name));
      return;
    }
    Object.assign(this, { query, name: name ?? this.name });
    this.editor.setQuery(query);
    this.#scheduleRun();
  }

  #runShownQuery() {
    const query = this.editor.readQuery();
    if (query === this.query) this.#run();
    else if (query) this.#replaceQuery(query);
  }

  /** The edits of one burst are one entry of the browser's history. */
  #scheduleRun() {
    // An input reports its half-typed text when the next page removes it.
    if (this.signal.aborted) return;
    this.#updateUnappliedText();
    this.#updateRoute(this.#runTimer ? replaceRoute : pushRoute);
    this.slot.abort();
    this.#setRunning(true);
    clearTimeout(this.#runTimer);
    this.#runTimer = setTimeout(() => this.#run(), RUN_DELAY_MILLISECONDS);
  }

  #stopTimer() {
    clearTimeout(this.#runTimer);
    this.#runTimer = 0;
  }

  async #run() {
    const [{ dataset, view }, signal, query] = [this, this.slot.start(), cloneJson(this.query)];
    this.#stopTimer();
    this.#setRunning(true);
    try {
      if (getNamespaceSuffix(this.name) && !this.#isUnsaved()) await checkReportTables(dataset, this.name, signal);
      const result = await fetchResult(dataset, query, signal);
      const onViewChange = () => this.#changeView();
      const onQueryChange = (name, value) => this.editor.form.setField(this.query, name, value);
      this.#showReport(new Report({ dataset, query, ...result, view, signal, onViewChange, onQueryChange }));
    } catch (error) {
      if (signal.aborted) return;
      const message = this.editor.markInvalidField(error.message);
      this.#showFailure(createErrorNotice({ ...error, message }, () => this.#run()));
    }
  }

  #cancel() {
    this.#stopTimer();
    this.editor.markInvalidField();
    this.slot.abort();
    this.#showFailure(createCard({}, createEmptyState("Query cancelled", "Press Run, or change the query.")));
  }

  #changeView() {
    this.#updateRoute();
    if (this.#report && !this.#results.ariaBusy) this.#renderReport();
  }

  #showReport(report) {
    this.#report = report;
    this.#renderReport();
    setChildren(this.#status, createStatusLine(report.response, "Click a number to see the users behind it"));
    this.editor.markInvalidField();
    this.#setRunning(false);
  }

  #showFailure(content) {
    this.#report = null;
    setChildren(this.#results, content);
    setChildren(this.#status);
    this.#setRunning(false);
  }

  #renderReport() {
    const { warnings, truncated, stats } = this.#report.response;
    const { range } = this.#report;
    const loadedWarnings = html.div({ class: "stack" });
    this.analysis.loadWarnings?.(this.#report).then((notices) => setChildren(loadedWarnings, notices));
    const isDatasetEmpty = stats.event_count === 0 && !stats.has_row_filter;
    const emptyState = isDatasetEmpty
      ? createEmptyState(
          "The dataset has no events",
          "Load files with ",
          html.code({}, `userseq load ${this.dataset.name} FILE... --add-columns`),
          ".",
        )
      : createEmptyState(
          "No matching events",
          "Widen the date range, or remove a condition or a user filter.",
          stats.has_row_filter && " Your token's row filter also applies.",
        );
    const namespaceWarning = describeForeignItem(this.name);
    hideTooltip();
    setChildren(
      this.#results,
      range.start === range.end && createWarning(EMPTY_RANGE_MESSAGE),
      namespaceWarning && createWarning(namespaceWarning),
      warnings.map(createWarning),
      loadedWarnings,
      truncated &&
        this.query.type !== "paths" &&
        createWarning("The result has more groups than its limit. Raise it under Limits to get the rest."),
      truncated &&
        this.name &&
        this.query.rank_by &&
        !this.savedQuery.rank_by &&
        createWarning("The saved query has no rank_by, so its download and its link list other groups. Save it again."),
      !isDatasetEmpty && this.#report.hasContent
        ? this.analysis.createResult(this.#report)
        : createCard({}, emptyState),
    );
  }

  #setRunning(isRunning) {
    this.#results.ariaBusy = isRunning ? "true" : null;
    this.#updateStaleState();
    this.#runButton.hidden = isRunning;
    this.#cancelButton.hidden = !isRunning;
    if (isRunning || !this.#isDownloadPending) return;
    this.#isDownloadPending = false;
    if (!this.#csvButton.disabled) this.#downloadCsv();
  }

  #createHeader() {
    const actions = [
      createButton("Save", () => this.#save(), { icon: "saved" }),
      createButton("Copy link", () => this.#copyLink(), { icon: "link" }),
      createIconButton("sql", "Open as SQL", () => this.#openAsSql()),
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

  /** Leaving a field for the button starts a run, whose result is the one to download. */
  #downloadCsv() {
    if (this.#results.ariaBusy) this.#isDownloadPending = true;
    else downloadCsv(`${this.dataset.name}-${this.query.type}.csv`, this.analysis.buildCsv(this.#report));
  }

  #copyLink() {
    const query = this.editor.readQuery();
    if (query) copyLink(new URL(formatRoute(query.type, this.#getParameters(query)), location.href).href);
  }

  #openAsSql() {
    const [{ dataset }, query] = [this, this.editor.readQuery()];
    if (query) location.hash = formatRoute("sql", { dataset: dataset.name, sql: formatAnalysisSql(dataset, query) });
  }

  async #save() {
    // If the node does not answer, saving reports that. The query can change during this request.
    const reports = await listReports(this.dataset).catch(() => []);
    const query = !this.signal.aborted && this.editor.readQuery();
    if (!query) return;
    openSaveDialog(this.dataset, reports, this.#getParameters(query), (name) => {
      if (this.signal.aborted) return;
      Object.assign(this, { name, savedQuery: cloneJson(query) });
      if (query === this.query) this.#changeView();
      else this.#replaceQuery(query, name);
      showToast("Query saved");
    });
  }
}

export async function createAnalysisPage({ page, dataset, parameters, signal }) {
  const {
    query: text,
    view: viewText = "{}",
    name,
  } = parameters.query ? parameters : (drafts.get(`${page}/${dataset.name}`) ?? {});
  const [analysis, view] = [ANALYSES.get(page), { ...parseJson(viewText) }];
  const query = text ? parseQuery(text, [page]) : analysis.createQuery(dataset, await listMainEventTypes(dataset));
  for (const [viewName, field] of Object.entries(analysis.viewFields ?? {})) {
    // A ranking by value was ignored in a query without one.
    if (viewName in view && (view[viewName] !== "value" || query.value)) query[field] = view[viewName];
    delete view[viewName];
  }
  analysis.completeQuery?.(query);
  signal.throwIfAborted();
  return new AnalysisPage({ dataset, signal, query, savedQuery: parseJson(text ?? "{}"), view, name }).element;
}
