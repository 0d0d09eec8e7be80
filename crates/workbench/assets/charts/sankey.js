// Draws the nodes and links of `buildFlows`.

import { svg } from "../lib/dom.js";
import { findMax, formatCompact, formatNumber, formatPercentage, sumBy } from "../lib/format.js";
import { createChart, createLabel, describeMark, getColor } from "./frame.js";

/** The height of all users. */
const FLOW_HEIGHT = 300;
const HEADER_HEIGHT = 30;
const NODE_WIDTH = 12;
const NODE_GAP = 10;
/** Leaves room for the two lines of a label. */
const MIN_SLOT_HEIGHT = 26;
const MIN_COLUMN_WIDTH = 150;
const LAST_LABEL_WIDTH = 120;

/** Returns a map from each node to its `{top, height, color}`. */
function layOutNodes(columns, scale) {
  const labels = [
    ...new Set(
      columns
        .flat()
        .filter((node) => node.kind === "label")
        .map((node) => node.label),
    ),
  ];
  const boxes = new Map();
  for (const nodes of columns) {
    let slotTop = HEADER_HEIGHT;
    for (const node of nodes) {
      const [height, slotHeight] = [node.users * scale, Math.max(node.users * scale, MIN_SLOT_HEIGHT)];
      const color = node.kind === "label" ? getColor(labels.indexOf(node.label)) : `var(--flow-${node.kind})`;
      boxes.set(node, { top: slotTop + (slotHeight - height) / 2, height, color });
      slotTop += slotHeight + NODE_GAP;
    }
  }
  return boxes;
}

/** Returns a map from each link to its top at the node `link[side]`, ordered there so that few links cross. */
function stackLinks(links, boxes, scale, side, otherSide) {
  const nextTops = new Map([...boxes].map(([node, box]) => [node, box.top]));
  const sortedLinks = links.toSorted((left, right) => boxes.get(left[otherSide]).top - boxes.get(right[otherSide]).top);
  return new Map(
    sortedLinks.map((link) => {
      const top = nextTops.get(link[side]);
      nextTops.set(link[side], top + link.users * scale);
      return [link, top];
    }),
  );
}

function traceRibbon(startX, startY, endX, endY, height) {
  const middle = (startX + endX) / 2;
  const upperEdge = `M${startX},${startY}C${middle},${startY} ${middle},${endY} ${endX},${endY}`;
  return `${upperEdge}v${height}C${middle},${endY + height} ${middle},${startY + height} ${startX},${startY + height}z`;
}

/** `getAction(steps, title)` returns what a click does. With `isBackward` the anchor is on the right. */
export function createSankey({ columns, links }, { isBackward, getAction }) {
  const totalUsers = sumBy(columns[0], (node) => node.users);
  const scale = FLOW_HEIGHT / totalUsers;
  const boxes = layOutNodes(columns, scale);
  const [startTops, endTops] = [
    stackLinks(links, boxes, scale, "source", "target"),
    stackLinks(links, boxes, scale, "target", "source"),
  ];
  const getName = (node) => node.label ?? { other: "Other", end: isBackward ? "Start" : "End" }[node.kind];
  const describeItem = ({ users, steps }, title, ...lines) => ({
    "data-users": users,
    ...describeMark({
      title,
      lines: [["Users", formatNumber(users)], ["Of all", formatPercentage(users / totalUsers)], ...lines],
      onSelect: getAction(steps, title),
    }),
  });

  const draw = (width) => {
    const pitch = (width - NODE_WIDTH - LAST_LABEL_WIDTH) / Math.max(columns.length - 1, 1);
    const getX = (column, offset) => (isBackward ? width - column * pitch - offset : column * pitch + offset);
    const textAnchor = { "text-anchor": isBackward ? "end" : "start" };
    const drawHeader = (_, column) =>
      svg.text(
        { class: "tick", ...textAnchor, x: getX(column, 0), y: 14 },
        column === 0 ? "Anchor" : `Step ${isBackward ? "−" : "+"}${column}`,
      );
    const drawLink = (link) => {
      const { source, target, users } = link;
      const d = traceRibbon(
        getX(source.step, NODE_WIDTH),
        startTops.get(link),
        getX(target.step, 0),
        endTops.get(link),
        users * scale,
      );
      const title = (isBackward ? [target, source] : [source, target]).map(getName).join(" → ");
      const mark = describeItem(link, title, [`Of ${getName(source)}`, formatPercentage(users / source.users)]);
      return svg.path({ class: "ribbon", d, style: { color: boxes.get(target).color }, ...mark });
    };
    const drawNode = ([node, { top, height, color }]) => {
      const [x, y] = [getX(node.step, NODE_WIDTH + 6), top + height / 2];
      const labelWidth = node.step === columns.length - 1 ? LAST_LABEL_WIDTH : pitch - 2 * NODE_WIDTH;
      const count = `${formatPercentage(node.users / totalUsers)} · ${formatCompact(node.users)}`;
      const bounds = {
        x: getX(node.step, isBackward ? NODE_WIDTH : 0),
        y: top,
        width: NODE_WIDTH,
        height: Math.max(height, 2),
      };
      return svg.g(
        {
          class: "node",
          "data-column": node.step,
          "data-kind": node.kind,
          style: { color },
          ...describeItem(node, getName(node)),
        },
        svg.rect({ ...bounds, rx: 2 }),
        createLabel(
          { class: "category", ...textAnchor, x, y: y - 2 },
          getName(node),
          labelWidth - 6,
          columns[node.step].map(getName),
        ),
        svg.text({ class: "tick", ...textAnchor, x, y: y + 12 }, count),
      );
    };
    return [columns.map(drawHeader), links.map(drawLink), [...boxes].map(drawNode)];
  };
  const height = findMax([...boxes.values()].map((box) => box.top + box.height)) + MIN_SLOT_HEIGHT;
  const minWidth = (columns.length - 1) * MIN_COLUMN_WIDTH + LAST_LABEL_WIDTH;
  return createChart({ label: "Paths", height, minWidth, startsAtRight: isBackward }, draw);
}
