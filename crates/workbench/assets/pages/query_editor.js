// The panel that edits a query, with a builder or as JSON.

import { Form } from "../controls/form.js";
import { createCommonSections } from "../controls/sections.js";
import { createErrorNotice } from "../controls/status.js";
import { createButton, createSegments } from "../controls/widgets.js";
import { html, setChildren } from "../lib/dom.js";
import { parseJson } from "../lib/json.js";

const TABS = Object.entries({ builder: "Builder", json: "JSON" });
const FOCUSABLE = "button, input, select, summary";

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

  /** The builder changes `query` in place and calls `onChange()`. The JSON tab calls `onReplace(text)`, which may throw. */
  constructor({ dataset, analysis, query, onChange, onReplace }) {
    Object.assign(this, { analysis, query, onReplace });
    this.form = new Form(dataset, (needsRebuild) => {
      if (needsRebuild) this.render();
      onChange();
    });
    this.render();
  }

  render() {
    const listControls = () => [...this.element.querySelectorAll(FOCUSABLE)];
    const focusIndex = listControls().indexOf(document.activeElement);
    const tabs = createSegments(TABS, this.#tab, (tab) => {
      this.#tab = tab;
      this.render();
    });
    setChildren(
      this.element,
      html.header({}, tabs),
      this.#tab === "json" ? this.#createJsonEditor() : this.#createBuilder(),
    );
    listControls()[focusIndex]?.focus({ preventScroll: true });
  }

  /** Highlights the controls of the field that an error `message` starts with, and no others. */
  markInvalidField(message = "") {
    const [name] = /^\w+(?=[:.[])/.exec(message) ?? [];
    for (const control of this.element.querySelectorAll("[data-field]")) {
      control.classList.toggle("invalid", control.dataset.field === name);
      if (control.dataset.field === name) control.closest("details")?.setAttribute("open", "");
    }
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
    const applyText = () => {
      try {
        this.onReplace(textarea.value);
        setChildren(notice);
      } catch (error) {
        setChildren(notice, createErrorNotice(error));
      }
    };
    return html.div(
      { class: "json-editor" },
      textarea,
      notice,
      createButton("Apply", applyText, { variant: "primary" }),
    );
  }
}
