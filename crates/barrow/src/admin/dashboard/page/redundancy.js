// The objects by live holders, repair, and the keys at risk.

import { createElement, getElement, setText, updateChildren } from "./elements.js";
import {
  SET_SIZE, createHolderBadge, createKey, formatBytes, formatCount, formatDuration, formatRate, formatSetList,
  getHolderCondition, joinPhrases, sumValues,
} from "./format.js";

const READ_QUORUM = 8;
const MAX_ROW_COUNT = 500;

let repairedBytesAtStart = null;

function renderHolders(sets, startingSets, inProgressCount) {
  const counts = Array.from({ length: SET_SIZE + 1 }, (_, index) => sumValues(sets, (set) => set.objects_by_live_holders[index]));
  const missingSets = sets.filter((set) => !set.has_answered).map((set) => set.set);
  const createGroup = (figure, label, condition) =>
    createElement("div", { "data-condition": condition }, createElement("p", { class: "figure" }, figure), label);
  const groups = [12, 11, 10, 9, 8].map((holderCount) => createGroup(formatCount(counts[holderCount]),
    `with ${holderCount}`, counts[holderCount] > 0 ? getHolderCondition(holderCount) : "empty"));
  const unreadableCount = sumValues(counts.slice(0, READ_QUORUM), (count) => count);
  let figure = formatCount(unreadableCount);
  if (missingSets.length > 0) figure = unreadableCount > 0 ? `${figure}+` : "?";
  updateChildren(getElement("holders"), [...groups, createGroup(figure, "unreadable", figure === "0" ? "empty" : "critical")]);
  setText("objects-in-progress", joinPhrases(
    inProgressCount > 0 && `${formatCount(inProgressCount)} more being written`,
    startingSets.length > 0 && `without ${formatSetList(startingSets)}, still starting`));
  setText("missing-objects", missingSets.length > 0 &&
    `No answer from ${formatSetList(missingSets)}. The objects there are unreadable, and not counted.`);
}

function renderRisks(sets) {
  const listUploads = (set) => set.uploads.named.map(({ upload_id: id, object }) => ({ ...object, id }));
  const entries = sets.flatMap((set) => [...set.named_objects, ...listUploads(set)])
    .sort((first, second) => first.live_holders - second.live_holders).slice(0, MAX_ROW_COUNT);
  const totalCount = sumValues(sets, (set) => set.problem_object_count + set.uploads.problem_count);
  setText("risk-count", entries.length < totalCount ?
    `${formatCount(entries.length)} of ${formatCount(totalCount)} shown; barrow admin at-risk lists all at risk` :
    totalCount > 0 ? formatCount(totalCount) : "none known");
  updateChildren(getElement("risks"), entries.map(({ name, id, live_holders: holderCount, repair_error: error }) =>
    createElement("div", { class: "risk", tabindex: 0, "data-key": `${id} ${name}` },
      createKey(name),
      createHolderBadge(holderCount),
      id ? createElement("span", { class: "note" }, `upload ${id}`) : null,
      error ? createElement("span", { class: "note" }, `repair failed: ${error}`) : null)));
}

// The bar covers the time since this page first saw the current repair.
function renderRepair({ repair, sets }) {
  const uploadCount = sumValues(sets, (set) => (set.live_disk_count >= READ_QUORUM ? set.uploads.pending_count : 0));
  const uploadText = uploadCount > 0 && `${formatCount(uploadCount)} uploads to check or restore`;
  if (repair.pending_objects === 0) {
    repairedBytesAtStart = null;
    // The bytes that uploads lack are unknown, which a bar without a value shows.
    if (uploadText) getElement("repair-bar").removeAttribute("value");
    else getElement("repair-bar").value = 0;
    setText("repair", uploadText || (repair.is_auditing ? "looking for missing shards" : "idle"));
    return;
  }
  repairedBytesAtStart = Math.min(repairedBytesAtStart ?? Infinity, repair.repaired_bytes);
  const repairedBytes = repair.repaired_bytes - repairedBytesAtStart;
  getElement("repair-bar").value = repairedBytes / Math.max(repairedBytes + repair.pending_bytes, 1);
  const estimate = repair.remaining_seconds === null ? "" :
    ` at ${formatRate(repair.bytes_per_second)}, about ${formatDuration(repair.remaining_seconds)} on the slowest disk`;
  setText("repair", joinPhrases(
    `${formatBytes(repair.pending_bytes)} remaining${estimate}`,
    repair.is_blocked && "cannot finish, because a disk lacks space or an object keeps failing",
    uploadText));
}

export function renderRedundancy(status) {
  // Until its disks have opened, a set would count every object as unreadable.
  const subjects = new Set(status.problems.filter(({ condition }) => condition === "starting").map(({ subject }) => subject));
  const isStarting = ({ set }) => subjects.has(`set ${set}`);
  const startedSets = status.sets.filter((set) => !isStarting(set));
  renderHolders(startedSets, status.sets.filter(isStarting).map(({ set }) => set), status.objects_in_progress);
  renderRepair(status);
  renderRisks(startedSets);
}
