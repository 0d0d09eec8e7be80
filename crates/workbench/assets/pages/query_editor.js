// The panel that edits a query, with a builder or as JSON.

import { markInvalidField } from "../controls/fields.js";
import { Form } from "../controls/form.js";
import { createCommonSections } from "../controls/sections.js";
import { createErrorNotice } from "../controls/status.js";
import { createButton, createSegments } from "../controls/widgets.js";
import { html, setChildren, updateChildren } from "../lib/dom.js";
import { parseJson } from "../lib/json.js";

const TABS = Object.entries({ builder: "Builder", json: "JSON" });

/** Parses the query of an analysis page. */
export function parseQuery(text, types) {
  const query = parseJson(text);
  if (!types.includes(query?.type))
    throw new Error(`type: expected one of ${types.join(", ")}, found ${JSON.stringify(query?.type)}`);
  if (query.sample) throw new Error("sample: remove this field, and click a number in the result instead");
  return query;
}

export class QueryEditor {
  element = html.aside({ class: "builder", "aria-label": "Query" });
  #tab = "builder";
  /** The text area and the notice of the JSON editor, while it is shown. */
  #json = null;

  /** The builder changes `query` in place and calls `onChange()`. The JSON tab calls `onReplace(query)`. */
  constructor({ dataset, analysis, types, query, onChange, onReplace }) {
    Object.assign(this, { analysis, types, query, onReplace });
    const handleChange = (needsRebuild) => {
      if (needsRebuild) this.render();
      onChange();
    };
    this.form = new Form(dataset, handleChange, () => this.query.computed ?? []);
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
      return JSON.stringify(query) === JSON.stringify(this.query) ? this.query : query;
    } catch (error) {
      setChildren(this.#json.notice, createErrorNotice(error));
      return null;
    }
  }

  /** Highlights the control that an error `message` is about, and returns the message in the builder's terms. */
  markInvalidField(message) {
    return markInvalidField(this.element, this.query, message);
  }

  /** Passes an edited text to `onReplace`. Returns whether the query on screen is valid. */
  #applyText() {
    const query = this.readQuery();
    if (query && query !== this.query) this.onReplace(query);
    return query !== null;
  }

  /** A query from a link or the JSON tab can have any shape. */
  #createBuilder() {
    try {
      return [this.analysis.createBuilder(this.form, this.query), createCommonSections(this.form, this.query)];
    } catch (error) {
      return this.#createJsonEditor(new Error(`The builder cannot show this query: ${error.message}`));
    }
  }

  #createJsonEditor(error) {
    const notice = html.div({}, error && createErrorNotice(error));
    const textarea = html.textarea(
      { "aria-label": "Query JSON", spellcheck: "false" },
      JSON.stringify(this.query, null, 2),
    );
    this.#json = { textarea, notice };
    return html.div(
      { class: "json-editor" },
      textarea,
      notice,
      createButton("Apply", () => this.#applyText(), { variant: "primary" }),
    );
  }
}
