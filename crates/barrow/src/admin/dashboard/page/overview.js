// The problems and the totals.

import { createBadge, createElement, getElement, setText, updateChildren } from "./elements.js";
import {
  computeUsedFraction, formatBytes, formatCount, formatDuration, formatPercent, formatRate, joinPhrases, sumValues,
} from "./format.js";

const formatCommands = (text) =>
  text.split("`").map((piece, index) => (index % 2 === 1 ? createElement("code", {}, piece) : piece));

function createProblemRow({ severity, subject, condition, path, set, cause, next_step: nextStep }) {
  return createElement("div", { class: "problem", "data-key": `${subject} ${condition} ${nextStep}` },
    createElement("span", {}, createBadge(condition, severity)),
    createElement("span", { class: "subject" },
      createElement("strong", {}, subject),
      " ",
      set === null ? null : createElement("span", { class: "note" }, `set ${set} `),
      path === null ? null : createElement("code", {}, path)),
    createElement("span", { class: "cause" }, cause),
    createElement("span", { class: "next-step" }, ...formatCommands(nextStep)));
}

function renderProblems({ problems, headline }) {
  const counts = ["critical", "warning", "notice"].map((severity) => {
    const count = problems.filter((problem) => problem.severity === severity).length;
    return count > 0 && `${formatCount(count)} ${severity}${count > 1 && severity !== "critical" ? "s" : ""}`;
  });
  const emptyText = headline.severity ? "none in the hardware; some objects or uploads lack holders" : "none";
  setText("problem-count", joinPhrases(...counts) || emptyText);
  updateChildren(getElement("problems"), problems.map(createProblemRow));
}

// A tile appears with the first backlog of its kind, and then stays.
function renderBacklogs(status, bound) {
  for (const [id, kind, field, formatValue] of [
    ["replication", "remote", "bytes", formatBytes],
    ["events", "webhook", "event_count", formatCount],
  ]) {
    const backlogs = status.delivery_backlogs.filter((backlog) => backlog.kind === kind);
    getElement(`${id}-tile`).hidden &&= backlogs.length === 0;
    setText(id, bound + formatValue(sumValues(backlogs, (backlog) => backlog[field])));
    const ages = backlogs.map((backlog) => `${backlog.name}: oldest ${formatDuration(backlog.age_seconds)}`);
    setText(`${id}-age`, joinPhrases(...ages) || "nothing is pending");
  }
}

export function renderOverview(status) {
  const { gateways, sets, moves } = status;
  // A drained node without members may be switched off.
  const nodes = status.nodes.filter((node) => !node.error || node.disks.length > 0 || !moves.drained_nodes.includes(node.name));
  const disks = nodes.flatMap((node) => node.disks);
  const isComplete = sets.every((set) => set.has_answered);
  const formatShare = (items, isCounted) => `${formatCount(items.filter(isCounted).length)} of ${formatCount(items.length)}`;
  setText("summary", joinPhrases(
    `${formatShare(nodes, (node) => !node.error)} nodes up`,
    `${formatShare(disks, (disk) => disk.state === "serving" && !disk.is_stalled)} disks serving`,
    moves.spare_count > 0 && `${formatCount(moves.ready_spare_count)} of ${formatCount(moves.spare_count)} spares ready`,
    `objects: ${isComplete ? "" : "at least "}${formatCount(status.object_count)}`));
  renderProblems(status);
  renderBacklogs(status, isComplete ? "" : "≥ ");

  const sumField = (field) => sumValues(gateways, (gateway) => gateway[field]);
  const countedNodes = new Set(gateways.map((gateway) => gateway.node));
  const bound = nodes.every((node) => countedNodes.has(node.name)) ? "" : "≥ ";
  setText("ingest", bound + formatRate(sumField("ingest_bytes_per_second")));
  setText("reads", `reads: ${bound}${formatRate(sumField("sent_bytes_per_second"))}`);
  const failureCount = sumValues(gateways.flatMap((gateway) => gateway.recent_failures), (failure) => failure.count);
  setText("failures", bound + formatCount(failureCount));
  getElement("failures").classList.toggle("alarming", failureCount > 0);
  setText("permits", `${bound}${formatCount(sumField("permits_in_use"))} / ${formatCount(sumField("permits"))}`);
  setText("queue", `${bound}${formatCount(sumField("queue_depth"))} waiting for a permit`);

  const [freeBytes, totalBytes] = [status.usable_free_bytes, status.usable_bytes];
  setText("space", totalBytes > 0 ? `${formatPercent(computeUsedFraction(freeBytes, totalBytes))} used` : "–");
  const spaceBound = sets.every((set) => set.load.capacity_bytes > 0) ? "" : "≥ ";
  setText("free-space", `${spaceBound}${formatBytes(freeBytes)} free of ${spaceBound}${formatBytes(totalBytes)}`);
}
