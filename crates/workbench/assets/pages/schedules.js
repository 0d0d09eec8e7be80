// The list of a dataset's schedules, with the outcome of each one's last run.

import { createTable, createTextColumn } from "../charts/table.js";
import { formatInstant } from "../controls/status.js";
import { createCard, createEmptyState, createIconButton, createPageHeader } from "../controls/widgets.js";
import { callApi, formatItemPath } from "../lib/api.js";
import { html } from "../lib/dom.js";
import { createActionColumn, createItemList } from "./item_list.js";

function describeTask({ definition: { audience, output } }) {
  return audience ? `Save the audience ${audience.name}` : `Write “${output.report}” to ${output.location}`;
}

/** Replaces the XML of an error of S3 in `message` by its code and its text. */
function formatRunError(message) {
  const readElement = (name) => new RegExp(`<${name}>([^<]*)`).exec(message)?.[1];
  return message.replace(/<\?xml.*|<Error>.*/s, () => ["Code", "Message"].map(readElement).filter(Boolean).join(": "));
}

function createLastRunColumn() {
  const createCell = ({ last_due_at, last_error }) => {
    if (!last_due_at) return html.td({ class: "text" }, "None yet");
    const [state, tone] = last_error ? ["failed", "bad"] : ["succeeded", "good"];
    return html.td(
      { class: "text long" },
      html.span({ class: ["state", tone] }, state),
      ` ${formatInstant(last_due_at)}`,
      last_error && html.p({}, formatRunError(last_error)),
    );
  };
  return { header: "Last run", getValue: (schedule) => schedule.last_due_at, createCell };
}

export function createSchedulesPage({ dataset, signal }) {
  const deleteSchedule = ({ name }) =>
    confirm(`Delete “${name}”?`) && callApi(formatItemPath(dataset, "schedules", name), { method: "DELETE", signal });
  const columns = [
    createTextColumn("Name", (schedule) => schedule.name),
    createTextColumn("Task", describeTask),
    createTextColumn("Owner", (schedule) => schedule.owner),
    createTextColumn("Every", (schedule) => schedule.definition.every),
    createTextColumn("Next due", (schedule) => schedule.next_due_at, formatInstant),
    createLastRunColumn(),
    createActionColumn((schedule) =>
      createIconButton("remove", `Delete ${schedule.name}`, () => runAction(() => deleteSchedule(schedule))),
    ),
  ];

  async function loadSchedules() {
    const { schedules } = await callApi(`datasets/${dataset.name}/schedules`, { signal });
    const emptyState = createEmptyState("No schedules", "Create one with ", html.code({}, "userseq schedule"), ".");
    return createCard({}, schedules.length > 0 ? createTable(columns, schedules) : emptyState);
  }

  const { element, runAction } = createItemList(loadSchedules, signal);
  const header = createPageHeader("Schedules", "Each refreshes an audience or writes a file, with its owner's rights.");
  return html.div({ class: "page" }, header, element);
}
