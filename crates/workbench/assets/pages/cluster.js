// The state of the cluster. Each part loads by itself, since a token may cover only some of them.

import { createNumberColumn, createTable, createTextColumn } from "../charts/table.js";
import { createWarning, describeMissingEvents, formatInstant, loadInto } from "../controls/status.js";
import { createButton, createCard, createPageHeader, createTiles, showToast } from "../controls/widgets.js";
import { callApi, getToken, runQuery } from "../lib/api.js";
import { html } from "../lib/dom.js";
import { formatBytes, formatCount, formatNumber, formatPercentage, formatSeconds, sumBy } from "../lib/format.js";
import { formatRoute } from "../lib/route.js";

const REFRESH_MILLISECONDS = 5000;
const FORBIDDEN_NOTE = "A token that has a row filter or covers only some datasets cannot see them.";
const STATE_TONES = { up: "good", committed: "good", down: "bad" };

/** The order of each table, by title, which outlasts a refresh. */
const tableStates = new Map();

function createStateColumn(getValue = (row) => row.state) {
  const createCell = (row) =>
    html.td({}, html.span({ class: ["state", STATE_TONES[getValue(row)] ?? "warning"] }, getValue(row)));
  return { header: "State", getValue, createCell };
}

/** The cluster counts a node as down only some time after it has stopped answering. */
function isAnswering(node) {
  return node.state !== "down" && !node.is_unresponsive;
}

function describeNodeState(node) {
  return node.state === "down" || isAnswering(node) ? node.state : "not answering";
}

function createTableCard(title, columns, rows, emptyText) {
  if (!tableStates.has(title)) tableStates.set(title, {});
  return createCard(
    { title, note: rows.length === 0 && emptyText },
    rows.length > 0 && createTable(columns, rows, { pageSize: 100, state: tableStates.get(title) }),
  );
}

function describeReplication({ partition_count, under_replicated_partitions, unavailable_partitions }) {
  const [count, value, tone] =
    unavailable_partitions > 0
      ? [unavailable_partitions, "Unavailable", "bad"]
      : under_replicated_partitions > 0
        ? [under_replicated_partitions, "Degraded", "warning"]
        : [partition_count, "Healthy", "good"];
  return {
    label: "Replication",
    value,
    tone,
    detail: `${formatNumber(count)} of ${formatCount(partition_count, "partition")}`,
  };
}

function describeWrites({ nodes, unavailable_partitions }) {
  const voters = nodes.filter((node) => node.voter);
  const upCount = voters.filter(isAnswering).length;
  const [value, tone] =
    2 * upCount <= voters.length
      ? ["No quorum", "bad"]
      : unavailable_partitions > 0
        ? ["Loads refused", "bad"]
        : ["Accepted", "good"];
  return { label: "Writes", value, tone, detail: `${upCount} of ${formatCount(voters.length, "voter")} up` };
}

function describeLosses(losses = []) {
  return [...Map.groupBy(losses, (loss) => loss.dataset)].map(([dataset, members]) => {
    const ranges = new Map(members.map((loss) => [loss.range, loss.user_share]));
    const share = formatPercentage(Math.min(sumBy([...ranges.values()], Number), 1));
    return createWarning(`Data of ${dataset} was abandoned: up to ${share} of its users lack events.`);
  });
}

async function loadNodes(signal) {
  const status = await callApi("cluster", { signal });
  const { nodes } = status;
  const upCount = nodes.filter(isAnswering).length;
  const tiles = createTiles([
    {
      label: "Nodes up",
      value: `${upCount} of ${nodes.length}`,
      detail: formatCount(new Set(nodes.map((node) => node.zone)).size, "zone"),
      tone: upCount < nodes.length && "warning",
    },
    describeReplication(status),
    describeWrites(status),
    { label: "Watermark lag", value: formatSeconds(status.lag_seconds), detail: formatInstant(status.watermark) },
    { label: "Snapshot", value: formatNumber(status.snapshot), detail: "newest visible sequence" },
    {
      label: "Stored",
      value: formatBytes(sumBy(nodes, (node) => node.disk_bytes)),
      detail: "on the nodes that are up",
    },
  ]);
  const readIfUp = (name) => (node) => (isAnswering(node) ? node[name] : null);
  const columns = [
    createTextColumn("Node", (node) => node.url),
    createStateColumn(describeNodeState),
    createTextColumn("Zone", (node) => node.zone),
    createTextColumn("Catalog role", (node) => (node.leader ? "leader" : node.voter ? "voter" : "–")),
    createNumberColumn("Partitions", (node) => node.partition_count),
    createNumberColumn("Events", readIfUp("event_count"), { barRows: nodes }),
    createNumberColumn("Disk", readIfUp("disk_bytes"), { format: formatBytes }),
  ];
  return [describeLosses(status.losses), tiles, createTableCard("Nodes", columns, nodes)];
}

async function loadBulkLoads(dataset, signal) {
  const { loads } = await callApi(`datasets/${dataset.name}/loads`, { signal });
  const columns = [
    createTextColumn("Load", (load) => load.load_id),
    createStateColumn(),
    createNumberColumn("Parts", (load) => load.part_count),
    createNumberColumn("Rows", (load) => load.event_count),
    createNumberColumn("Sequence", (load) => load.sequence),
  ];
  return createTableCard(
    `Bulk loads into ${dataset.name} and its tables`,
    columns,
    loads.toReversed(),
    "None is running or was committed in the last day.",
  );
}

async function loadRunningQueries(signal) {
  const { queries } = await callApi("queries", { signal });
  const slowQueries = queries.filter((query) => query.elapsed_seconds > 1);
  const cancelQuery = ({ id }) =>
    callApi(`queries/${id}`, { method: "DELETE" }).then(
      () => showToast("Query cancelled"),
      (error) => showToast(error.message),
    );
  const columns = [
    {
      header: "",
      createCell: (query) =>
        html.td(
          {},
          createButton("Cancel", () => cancelQuery(query)),
        ),
    },
    createNumberColumn("Elapsed", (query) => query.elapsed_seconds, { format: formatSeconds }),
    createTextColumn("Caller", (query) => query.caller),
    createTextColumn("Dataset", (query) => query.dataset),
    createTextColumn("Query", (query) => query.query),
  ];
  const emptyText = getToken()
    ? "None that your token may see has been running for over a second. Those of other callers need the role admin."
    : "None has been running for over a second.";
  return createTableCard("Slow queries on this node", columns, slowQueries, emptyText);
}

async function loadHeaviestUsers(dataset, signal) {
  const { rows, stats } = await runQuery(dataset, { type: "users", limit: 10 }, signal);
  const createLink = (user) => html.a({ href: formatRoute("users", { dataset: dataset.name, user }) }, user);
  const columns = [
    { header: "User", createCell: (row) => html.td({ class: "text" }, createLink(row.user_id)) },
    createNumberColumn("Events", (row) => row.events, {
      barRows: rows,
      getDetail: (row) => (stats.has_row_filter ? "" : formatPercentage(row.events / stats.event_count)),
    }),
  ];
  return createTableCard(`Heaviest users of ${dataset.name}`, columns, rows, describeMissingEvents(stats));
}

/**
 * Loads the panel again a while after an error, and with `isRefreshed` after each response, while the tab is visible. If
 * the token lacks the right, the panel has `forbiddenContent` for good.
 */
function createPanel(signal, load, { isRefreshed = true, forbiddenContent } = {}) {
  const panel = html.div({ class: ["stack", isRefreshed && "refreshed"] });
  let isFinal = false;
  const loadContent = async () => {
    try {
      const content = await load();
      isFinal = !isRefreshed;
      return content;
    } catch (error) {
      if (error.code !== "forbidden") throw error;
      isFinal = true;
      return forbiddenContent;
    }
  };
  const refreshPanel = async () => {
    if (signal.aborted || isFinal) return;
    if (!document.hidden || !panel.hasChildNodes()) await loadInto(panel, signal, loadContent);
    setTimeout(refreshPanel, REFRESH_MILLISECONDS);
  };
  refreshPanel();
  return panel;
}

export function createClusterPage({ dataset, signal }) {
  const body = html.div(
    { class: "page-body" },
    createPanel(signal, () => loadNodes(signal), {
      forbiddenContent: createCard({ title: "Nodes", note: FORBIDDEN_NOTE }),
    }),
    createPanel(signal, () => loadRunningQueries(signal)),
    dataset &&
      html.div(
        { class: "columns" },
        createPanel(signal, () => loadBulkLoads(dataset, signal)),
        createPanel(signal, () => loadHeaviestUsers(dataset, signal), { isRefreshed: false }),
      ),
  );
  return html.div({ class: "page" }, createPageHeader("Cluster", `As ${location.host} sees it`), body);
}
