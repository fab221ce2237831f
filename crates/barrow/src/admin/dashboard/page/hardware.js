// The nodes, disks and sets. Their conditions come from the list of problems.

import { createElement, getElement, setText, updateChildren } from "./elements.js";
import {
  SET_SIZE, computeUsedFraction, formatBytes, formatCount, formatPercent, formatRate, joinPhrases,
} from "./format.js";
import { bindSelection, getViewParameter, setViewParameter } from "./view.js";

// Each condition has a symbol, so that the grid is readable without colour.
const SYMBOLS = {
  healthy: "", repairing: "+", behind: "+", checking: "+", small: "<", opening: "↑", blank: "↑",
  "catching up": "↑", slow: "~", "nearly full": "%", full: "F", stalled: "!", failing: "×", failed: "×",
  unmounted: "U", foreign: "≠", down: "?", draining: "→", "lower tolerance": "≈",
  spare: "S", receiving: "←", "still needed": "K", vacated: "–", removed: "–", erasing: "–",
};
const HINT = "A disk's darker part is its used space. Each node ends with its permits in use and its " +
  "waiting parts. Select a disk or a set for details.";

let status = null;
// The most severe problem of each subject.
let problemsBySubject = null;

const getDiskCondition = (node, disk) => (node.error ? "down" : problemsBySubject.get(disk.id)?.condition ?? "healthy");
const getDiskFullness = (disk) => computeUsedFraction(disk.available_bytes, disk.total_bytes);
const getSetFullness = ({ load }) => computeUsedFraction(load.free_bytes, load.capacity_bytes);
const describeSpace = (freeBytes, totalBytes) => totalBytes > 0 &&
  `${formatPercent(computeUsedFraction(freeBytes, totalBytes))} full, ${formatBytes(freeBytes)} free`;

function getSpareCondition(node, { id, state }) {
  const condition = problemsBySubject.get(id)?.condition;
  if (node.error) return "down";
  if (condition === "still needed" || condition === "removed") return condition;
  return state === "ready" ? "spare" : state;
}

function describeDisk(node, disk) {
  return joinPhrases(
    `${disk.id}: ${getDiskCondition(node, disk)}`,
    `set ${disk.set}`,
    disk.path,
    describeSpace(disk.available_bytes, disk.total_bytes),
    disk.error,
    disk.write_bytes_per_second && `can write ${formatRate(disk.write_bytes_per_second)}`,
    disk.backlog_bytes && `${formatBytes(disk.backlog_bytes)} queued`,
    disk.hint_count && `${disk.hint_count} missed shards to receive`,
    disk.repair.pending_bytes && `${formatBytes(disk.repair.pending_bytes)} to repair`,
    disk.has_injected_faults && "has injected faults");
}

function describeSpare(node, spare) {
  const departure = status.moves.departures.find(({ disk }) => disk === spare.id);
  return joinPhrases(
    `${spare.id}: ${getSpareCondition(node, spare)}`,
    spare.path,
    spare.total_bytes > 0 && formatBytes(spare.total_bytes),
    spare.error,
    spare.copy && `${formatPercent(spare.copy.completed_fraction)} copied`,
    departure && `its member of set ${departure.set} has moved to ${departure.target}`);
}

// Returns the cells of the node's disks that have a member, and then those of its spares.
const listCells = (node) => [
  ...node.disks.map((disk) => ({
    id: disk.id, set: disk.set, fullness: getDiskFullness(disk),
    condition: getDiskCondition(node, disk), description: describeDisk(node, disk),
  })),
  ...node.spares.map((spare) => ({
    id: spare.id, set: null, fullness: 0,
    condition: getSpareCondition(node, spare), description: describeSpare(node, spare),
  })),
];

function describeSet(set) {
  const condition = problemsBySubject.get(`set ${set.set}`)?.condition ?? set.health.replace("_", " ");
  return joinPhrases(
    `set ${set.set}: ${condition}`,
    `${set.live_disk_count} of ${SET_SIZE} disks live`,
    describeSpace(set.load.free_bytes, set.load.capacity_bytes),
    set.has_answered && `objects: ${formatCount(set.object_count)}`,
    set.has_answered && `active uploads: ${formatCount(set.load.active_uploads)}`);
}

function createNodeRow(node, gateway, selectedSet) {
  const createCell = ({ id, set, fullness, condition, description }) => createElement("button", {
    class: set === selectedSet ? "disk member" : "disk",
    style: `--used: ${formatPercent(fullness)}`,
    title: description,
    "aria-label": description,
    "aria-pressed": id === getViewParameter("disk"),
    "data-disk": id,
    "data-condition": condition,
  }, SYMBOLS[condition] ?? "!");
  const permitShare = gateway ? gateway.permits_in_use / gateway.permits : 0;
  return createElement("div", { class: "node" },
    createElement("span", { class: "node-name", title: node.name }, node.name),
    createElement("span", { class: "node-disks" }, ...listCells(node).map(createCell)),
    createElement("progress", { title: "Permits in use", value: permitShare }),
    createElement("span", { class: "node-queue", title: "Parts waiting" }, `${gateway?.queue_depth || ""}`));
}

function createSetCell(set, selectedSet) {
  const problem = problemsBySubject.get(`set ${set.set}`);
  const fullness = formatPercent(getSetFullness(set));
  const condition = problem?.condition === "nearly full" ? "nearly full" : problem?.severity;
  return createElement("button", {
    class: "set",
    style: `--used: ${fullness}`,
    title: describeSet(set),
    "aria-label": describeSet(set),
    "aria-pressed": set.set === selectedSet,
    "data-set": set.set,
    "data-condition": condition ?? (set.health === "healthy" ? "healthy" : "degraded"),
  }, createElement("strong", {}, `${set.set}`), set.load.capacity_bytes > 0 ? fullness : "?");
}

function renderLegend(conditions) {
  const createEntry = (condition) => createElement("span", {},
    createElement("span", { class: "disk", "data-condition": condition }, SYMBOLS[condition]), condition);
  const shown = Object.keys(SYMBOLS).filter((condition) => conditions.has(condition));
  updateChildren(getElement("legend"), shown.map(createEntry));
}

function renderNodesAndSets() {
  const { nodes, sets } = status;
  const cells = nodes.flatMap(listCells);
  const selectedCell = cells.find(({ id }) => id === getViewParameter("disk"));
  const selectedSet = sets.find(({ set }) => `${set}` === `${selectedCell?.set ?? getViewParameter("set")}`);
  const gateways = new Map(status.gateways.map((gateway) => [gateway.node, gateway]));
  const grid = getElement("grid");
  grid.style.setProperty("--node-name-width", `${Math.max(...nodes.map((node) => node.name.length)) + 0.5}ch`);
  updateChildren(grid, nodes.map((node) => createNodeRow(node, gateways.get(node.name), selectedSet?.set)));
  updateChildren(getElement("sets"), sets.map((set) => createSetCell(set, selectedSet?.set)));
  renderLegend(new Set(cells.map(({ condition }) => condition)));

  const fullest = sets.reduce((first, second) => (getSetFullness(second) > getSetFullness(first) ? second : first));
  const fullestDisk = cells.reduce((first, second) => (second.fullness > first.fullness ? second : first));
  setText("set-summary", `fullest: set ${fullest.set} at ${formatPercent(getSetFullness(fullest))}, ` +
    `${fullestDisk.id} at ${formatPercent(fullestDisk.fullness)}`);
  const details = [selectedCell?.description, selectedSet && describeSet(selectedSet)];
  getElement("details").classList.toggle("selection", details.some(Boolean));
  setText("details", details.filter(Boolean).join("\n") || HINT);
}

export function renderHardware(report) {
  status = report;
  problemsBySubject = new Map(report.problems.toReversed().map((problem) => [problem.subject, problem]));
  renderNodesAndSets();
}

for (const [id, name, otherName] of [["grid", "disk", "set"], ["sets", "set", "disk"]]) {
  bindSelection(getElement(id), name, () => {
    setViewParameter(otherName, null);
    renderNodesAndSets();
  });
}
