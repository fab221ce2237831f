// The uploads in progress, with search and sorting.

import { createBadge, createElement, getElement, setText, updateChildren } from "./elements.js";
import {
  createHolderBadge, createKey, formatBytes, formatCount, formatDuration, formatRate, formatSetList, joinPhrases,
} from "./format.js";
import { bindControl, bindSelection, getViewParameter } from "./view.js";

// The search covers the other uploads too.
const MAX_ROW_COUNT = 1000;
// Ties keep the order of the report, which has the oldest first.
const SORT_KEYS = {
  idle: (upload) => -upload.is_idle,
  oldest: () => 0,
  newest: (upload) => -upload.initiated_unix_ms,
  slowest: (upload) => upload.bytes_per_second,
  largest: (upload) => -upload.size,
};

// macOS can store an accent as a character of its own.
const normalizeText = (text) => text.normalize().toLowerCase();
const getSearchText = bindControl("search", renderTable);
const getOrder = bindControl("order", renderTable);
let report = null;

function createRow(upload) {
  const { name, upload_id: id, seconds_since_last_part: lastPartSeconds } = upload;
  const isSelected = id === getViewParameter("upload");
  const createCell = (label, content) => createElement("td", { "data-label": label }, content);
  // Without a count of holders, too few disks have reported the parts.
  const createPartCell = (label, content) => createCell(label, upload.common_holder_count === null ? "?" : content);
  return createElement("tr", { class: isSelected ? "selected" : null, "data-key": `${id} ${name}`, "data-upload": id },
    createElement("td", {},
      createKey(name),
      isSelected ? createElement("p", { class: "note" }, `set ${upload.set} · upload ${id}`) : null),
    createCell("Age", formatDuration(upload.age_seconds)),
    createPartCell("Parts", formatCount(upload.part_count)),
    createPartCell("Size", formatBytes(upload.size)),
    createPartCell("Rate", upload.is_idle ? createBadge("idle", "warning") : formatRate(upload.bytes_per_second)),
    createPartCell("Last part", lastPartSeconds === null ? "none" : `${formatDuration(lastPartSeconds)} ago`),
    createCell("Holders", createHolderBadge(upload.common_holder_count)));
}

function renderTable() {
  if (!report) return;
  const { uploads, upload_count: uploadCount, unavailable_sets: unavailableSets } = report;
  const words = normalizeText(getSearchText()).split(" ").map((word) => word.replace(/^s3:\/\//, ""));
  const isMatch = (upload) => words.every((word) => normalizeText(`${upload.name} ${upload.upload_id}`).includes(word));
  const getSortKey = SORT_KEYS[getOrder()];
  const matches = uploads.filter(isMatch).sort((first, second) => getSortKey(first) - getSortKey(second));
  const idleCount = uploads.filter((upload) => upload.is_idle).length;
  setText("upload-count", joinPhrases(
    uploadCount > 0 ? formatCount(uploadCount) : "none",
    idleCount > 0 && `${formatCount(idleCount)} idle`,
    getSearchText() && `${formatCount(matches.length)} found`));
  setText("missing-uploads", [
    unavailableSets.length > 0 && `No answer from ${formatSetList(unavailableSets)}. The uploads there are missing.`,
    uploads.length < uploadCount && `Only the oldest ${formatCount(uploads.length)} are loaded.`,
    matches.length > MAX_ROW_COUNT && `The first ${formatCount(MAX_ROW_COUNT)} are shown; search to find the others.`,
  ].filter(Boolean).join(" "));
  updateChildren(getElement("uploads"), matches.slice(0, MAX_ROW_COUNT).map(createRow));
}

export function renderUploads(list) {
  report = list;
  renderTable();
}

bindSelection(getElement("uploads"), "upload", renderTable);
