// The text area of the SQL page, which completes names.

import { html } from "../lib/dom.js";
import { quoteName } from "../lib/sql.js";

const MAX_WORD_LENGTH = 256;

/** Replaces a range of `editor` by `text`. Unlike `setRangeText`, the browser can undo it. */
export function replaceText(editor, text, start = editor.selectionStart, end = editor.selectionEnd) {
  editor.focus();
  editor.setSelectionRange(start, end);
  document.execCommand("insertText", false, text);
}

/** Returns the `word` around the cursor, and the range of its `text`, which includes the quotes around it. */
function findWord({ value, selectionStart: cursor }) {
  const [before] = /"?[\p{L}\p{N}_]*$/u.exec(value.slice(Math.max(cursor - MAX_WORD_LENGTH, 0), cursor));
  const [after] = (before.startsWith('"') ? /^[\p{L}\p{N}_]*"?/u : /^[\p{L}\p{N}_]*/u).exec(value.slice(cursor));
  const text = before + after;
  return { text, word: text.replaceAll('"', ""), start: cursor - before.length, end: cursor + after.length };
}

/**
 * Replaces the word at the cursor by the only one of `names` that starts with it, in any letter case, or extends it by
 * the letters that all those share. Returns whether that changed the text.
 */
function completeName(editor, names) {
  const { text, word, start, end } = findWord(editor);
  if (word === "" || editor.selectionStart !== editor.selectionEnd) return false;
  const startsWith = (name, prefix) => name.toLowerCase().startsWith(prefix.toLowerCase());
  const matches = [...names].filter((name) => startsWith(name, word));
  if (matches.length === 0) return false;
  let [prefix] = /^[\p{L}\p{N}_]*/u.exec(matches[0]);
  while (!matches.every((name) => startsWith(name, prefix))) prefix = prefix.slice(0, -1);
  if (matches.length > 1 && prefix.length <= word.length) return false;
  const completion = matches.length === 1 ? quoteName(matches[0]) : text.replace(word, prefix);
  if (completion !== text) replaceText(editor, completion, start, end);
  return completion !== text;
}

/** Tab completes one of `listNames()`, and otherwise moves the focus. Ctrl+Enter calls `onRun`. */
export function createSqlEditor(text, { listNames, onRun }) {
  const onkeydown = (event) => {
    if (event.key === "Enter" && (event.ctrlKey || event.metaKey)) onRun();
    else if (event.key === "Tab" && !event.shiftKey && completeName(editor, listNames())) event.preventDefault();
  };
  const editor = html.textarea({ class: "sql-editor", "aria-label": "SQL", spellcheck: "false", onkeydown }, text);
  return editor;
}
