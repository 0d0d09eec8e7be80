// The dialog that uploads a table.

import { createNameInput, openPrompt } from "../controls/prompt.js";
import { createSelect } from "../controls/widgets.js";
import { TRANSFER_TIMEOUT_SECONDS, callApi, formatItemPath } from "../lib/api.js";
import { describeDependents } from "../lib/dependents.js";
import { html } from "../lib/dom.js";
import { USER_KEY } from "../lib/properties.js";

const UPLOAD_OPTIONS = {
  method: "PUT",
  extraSeconds: TRANSFER_TIMEOUT_SECONDS,
  remedies: { too_large: "If the file is too large for one request, load it with userseq table put." },
};
/** The parse settings that the dialog can set: the name of the parameter, its label and the labels of its values. */
const SETTINGS = [
  ["decimal_separator", "Numbers", { point: "1,200.50", comma: "1.200,50" }],
  ["date_order", "Dates", { dmy: "day first", mdy: "month first" }],
];

/** Replaces the server's advice in `message`, which names options of the command line, by what the dialog allows. */
function adaptAdvice(message, fileName) {
  const text = message.replaceAll("request body", () => fileName);
  for (const [name, label] of SETTINGS) {
    const advice = new RegExp(`pass --${name.replace("_", "-")} .*$`);
    if (advice.test(text)) return text.replace(advice, `choose their format under “${label}” in the upload`);
  }
  return / --[a-z]/.test(text) ? `${text}. Edit the file, or use that option with userseq table put.` : text;
}

/** Returns a list of the values of a setting, which writes the chosen one to `settings`. */
function createSettingSelect(dataset, settings, [name, label, valueLabels]) {
  const inheritedLabel = valueLabels[dataset.parsing?.[name]];
  const options = [
    [undefined, inheritedLabel ? `as the file shows, or else ${inheritedLabel}` : "as the file shows"],
    ...Object.entries(valueLabels),
  ].map(([value, text]) => [value, `${label}: ${text}`]);
  return createSelect(label, options, undefined, (value) => (value ? (settings[name] = value) : delete settings[name]));
}

/**
 * If a file has changed since it was chosen, Chromium reports its upload as a network error, and Firefox cuts it to its
 * former size.
 */
async function checkUnchanged(file) {
  let byteCount = 0;
  const counter = new WritableStream({ write: (chunk) => void (byteCount += chunk.length) });
  const isUnchanged = await file
    .stream()
    .pipeTo(counter)
    .then(
      () => byteCount === file.size,
      () => false,
    );
  if (!isUnchanged) throw new Error(`${file.name} has changed or moved since it was chosen. Choose the file again.`);
}

/** Asks before the table `name` is replaced, if anything depends on it. */
async function confirmReplacement(dataset, name, signal) {
  const effect = `Replacing “${name}” changes, or breaks if the file lacks a column,`;
  const message = await describeDependents(dataset, { kind: "table", name }, effect, signal);
  if (message && !confirm(message)) throw new Error("Choose another name.");
}

/** `onUpload` receives the warnings about the file. */
export function openUploadDialog(dataset, tables, onUpload) {
  const [nameInput, fileInput] = [
    createNameInput(),
    html.input({ type: "file", "aria-label": "File", required: true }),
  ];
  const keys = [USER_KEY, "event_type", ...dataset.storedPropertyNames];
  let key = USER_KEY;
  const keySelect = createSelect(
    "Key",
    [...keys.map((name) => [name, `Key: ${name}`]), ["", "No key: for SQL"]],
    key,
    (name) => (key = name),
  );
  const settings = {};
  const settingSelects = SETTINGS.map((setting) => createSettingSelect(dataset, settings, setting));
  openPrompt({
    title: "Upload a table",
    note: "A CSV, NDJSON, Parquet or Arrow file with a column named like the key. For a large file, use userseq table put.",
    nameInput,
    controls: [nameInput, keySelect, fileInput, settingSelects],
    knownNames: tables.map(({ name }) => name),
    submit: async ({ name, ...options }) => {
      const [file] = fileInput.files;
      if (!options.isCreateOnly) await confirmReplacement(dataset, name, options.signal);
      await checkUnchanged(file);
      const path = `${formatItemPath(dataset, "tables", name)}?${new URLSearchParams({ key, ...settings })}`;
      const { warning } = await callApi(path, { ...options, ...UPLOAD_OPTIONS, body: file }).catch((error) => {
        if (error.code === "invalid_request") error.message = adaptAdvice(error.message, file.name);
        throw error;
      });
      return warning?.split("\n").map((line) => `“${name}” was saved, but ${adaptAdvice(line, file.name)}`) ?? [];
    },
    onSuccess: onUpload,
  });
}
