// The panel that edits a query, with a builder or as JSON.

import { ANALYSES } from "../analyses/index.js";
import { markInvalidField } from "../controls/fields.js";
import { Form } from "../controls/form.js";
import { createCommonSections } from "../controls/sections.js";
import { createErrorNotice } from "../controls/status.js";
import { createButton, createSegments } from "../controls/widgets.js";
import { html, setChildren, updateChildren } from "../lib/dom.js";
import { checkUniqueKeys, parseTypedJson } from "../lib/json.js";

const TABS = Object.entries({ builder: "Builder", json: "JSON" });

/** Parses the query of an analysis page, and sets the absent fields that the page needs. */
export function parseQuery(text, types) {
  const query = parseTypedJson(text);
  checkUniqueKeys(text);
  if (!types.includes(query?.type))
    throw new Error(`type: expected one of ${types.join(", ")}, found ${JSON.stringify(query?.type)}`);
  if (query.sample) throw new Error("sample: remove this field, and click a number in the result instead");
  ANALYSES.get(query.type).completeQuery?.(query);
  return query;
}

export class QueryEditor {
  element = html.aside({ class: "builder", "aria-label": "Query" });
  #tab = "builder";
  /** The text area and the notice of the JSON editor, while it is shown. */
  #json = null;

  /** The text of the JSON tab while it differs from the query, and otherwise undefined. */
  unappliedText;

  /**
   * The builder changes `query` in place and calls `onChange()`. The JSON tab calls `onType()` for each edit, and
   * `onReplace(query)` when its text is applied. It starts with `unappliedText`, if that is given.
   */
  constructor({ dataset, analysis, types, query, unappliedText, onChange, onType, onReplace }) {
    Object.assign(this, { analysis, types, query, unappliedText, onType, onReplace });
    const handleChange = (needsRebuild) => {
      analysis.completeQuery?.(this.query);
      if (needsRebuild) this.render();
      onChange();
    };
    this.form = new Form(dataset, handleChange, () => this.query.computed ?? []);
    if (unappliedText !== undefined) this.#tab = "json";
    this.render();
  }

  /** Shows `query` in place of the text on screen. */
  setQuery(query) {
    Object.assign(this, { query, unappliedText: undefined });
    this.form.reset();
    this.render();
  }

  render() {
    const tabs = createSegments(TABS, this.#tab, (tab) => {
      if (!this.#applyText()) return;
      this.#tab = tab;
      this.render();
    });
    this.#json = null;
    updateChildren(
      this.element,
      html.header({}, tabs),
      this.#tab === "json" ? this.#createJsonEditor() : this.#createBuilder(),
    );
  }

  /** Returns the query on screen, which may be text that was not applied yet. If that is invalid, says so and returns null. */
  readQuery() {
    if (!this.#json) return this.query;
    try {
      const query = parseQuery(this.#json.textarea.value, this.types);
      setChildren(this.#json.notice);
      if (JSON.stringify(query) !== JSON.stringify(this.query)) return query;
      // The text may lack fields that `parseQuery` sets.
      this.#json.textarea.value = JSON.stringify(query, null, 2);
      this.unappliedText = undefined;
      this.onType();
      return this.query;
    } catch (error) {
      setChildren(this.#json.notice, createErrorNotice(error));
      return null;
    }
  }

  /** Highlights the control that an error `message` is about, and returns the message in the builder's terms. */
  markInvalidField(message) {
    return markInvalidField(this.element, this.query, message);
  }

  #matchesQuery(text) {
    try {
      return JSON.stringify(parseQuery(text, this.types)) === JSON.stringify(this.query);
    } catch {
      return false;
    }
  }

  /** Passes an edited text to `onReplace`. Returns whether the query on screen is valid. */
  #applyText() {
    const query = this.readQuery();
    if (query && query !== this.query) this.onReplace(query);
    return query !== null;
  }

  #discardText() {
    this.unappliedText = undefined;
    this.render();
    this.onType();
  }

  /** A query from a link or the JSON tab can have any shape. */
  #createBuilder() {
    try {
      return [this.analysis.createBuilder(this.form, this.query), createCommonSections(this.form, this.query)];
    } catch {
      return this.#createJsonEditor(
        new Error("The builder cannot show this query. Correct the field that its error names."),
      );
    }
  }

  #createJsonEditor(error) {
    const notice = html.div({}, error && createErrorNotice(error));
    const oninput = () => {
      this.unappliedText = this.#matchesQuery(textarea.value) ? undefined : textarea.value;
      this.onType();
    };
    const textarea = html.textarea(
      { "aria-label": "Query JSON", spellcheck: "false", oninput },
      this.unappliedText ?? JSON.stringify(this.query, null, 2),
    );
    this.#json = { textarea, notice };
    return html.div(
      { class: "json-editor" },
      textarea,
      notice,
      html.div(
        { class: "actions" },
        createButton("Discard", () => this.#discardText()),
        createButton("Apply", () => this.#applyText(), { variant: "primary" }),
      ),
    );
  }
}
