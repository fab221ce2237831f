// Polls the cluster's status and uploads, and renders them. Names reach the page only as text nodes.

const STATUS_INTERVAL_MS = 2000;
const UPLOADS_INTERVAL_MS = 5000;
const HISTORY_LENGTH = 30;
const SET_SIZE = 12;
const WRITE_QUORUM = 9;
// Each condition has a symbol, so that the grid is readable without colour.
const CONDITION_SYMBOLS = {
  healthy: "", repairing: "+", joining: "↑", slow: "~", full: "F", stalled: "!", failed: "×", down: "?",
};

let latestStatus = null;
let latestStatusTime = 0;
let selectedDiskId = null;
let repairedBytesAtStart = null;
const rateHistories = { ingest: [], reads: [] };

const getElement = (id) => document.getElementById(id);
const setText = (id, text) => { getElement(id).textContent = text; };
const sumField = (items, field) => items.reduce((sum, item) => sum + item[field], 0);
const formatCount = (count) => count.toLocaleString("en");
const listDisks = (status) => status.nodes.flatMap((node) => node.disks);

function createElement(tag, { condition, ...properties }, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  if (condition) element.dataset.condition = condition;
  element.append(...children);
  return element;
}

function createRow(...cells) {
  return createElement("tr", {}, ...cells.map((cell) => createElement("td", {}, cell)));
}

function formatBytes(byteCount) {
  const exponent = Math.floor(Math.log10(Math.max(byteCount, 1)) / 3);
  const value = byteCount / 1000 ** exponent;
  const unit = ["B", "kB", "MB", "GB", "TB", "PB", "EB"][exponent];
  return `${value.toFixed(exponent > 0 && value < 100 ? 1 : 0)} ${unit}`;
}

function formatDuration(seconds) {
  if (seconds < 120) return `${Math.max(Math.round(seconds), 0)} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

function getHolderCondition(holderCount) {
  if (holderCount === null) return "unknown";
  if (holderCount === SET_SIZE) return "healthy";
  return holderCount >= WRITE_QUORUM ? "degraded" : "at_risk";
}

function createHolderBadge(holderCount) {
  const properties = { className: "badge", condition: getHolderCondition(holderCount) };
  return createElement("span", properties, `${holderCount ?? "?"} of ${SET_SIZE}`);
}

function getDiskCondition(node, disk) {
  if (node.error) return "down";
  if (disk.is_stalled) return "stalled";
  if (["opening", "blank", "catching_up"].includes(disk.state)) return "joining";
  if (disk.state !== "serving") return "failed";
  if (disk.is_full) return "full";
  if (disk.is_slow) return "slow";
  return disk.repair.pending_objects > 0 ? "repairing" : "healthy";
}

function renderHealth(health) {
  const label = health.replace("_", " ");
  getElement("health").dataset.condition = health;
  setText("health", label);
  document.title = `Barrow: ${label}`;
}

function renderTotals(status) {
  const { nodes, gateways } = status;
  const disks = listDisks(status);
  const upCount = nodes.filter((node) => !node.error).length;
  const servingCount = disks.filter((disk) => disk.state === "serving").length;
  setText("summary", `${upCount} of ${nodes.length} nodes up · ${formatCount(servingCount)} of ` +
    `${formatCount(disks.length)} disks serving · objects: ${formatCount(status.object_count)}`);

  const [value, max] = [sumField(gateways, "permits_in_use"), sumField(gateways, "permits")];
  setText("permits", `${formatCount(value)} / ${formatCount(max)}`);
  Object.assign(getElement("permits-bar"), { max, value });
  setText("queue", formatCount(sumField(gateways, "queue_depth")));
  setText("refusals", `${formatCount(sumField(gateways, "refused_count"))} refused with SlowDown`);

  const [freeBytes, totalBytes] = [sumField(disks, "available_bytes"), sumField(disks, "total_bytes")];
  setText("space", totalBytes > 0 ? `${Math.round(100 * (1 - freeBytes / totalBytes))}%` : "–");
  setText("free-space", `${formatBytes(freeBytes)} free of ${formatBytes(totalBytes)}`);
}

// A node that has restarted or was absent from `previousGateways` adds nothing to this sample.
function renderRate(id, field, gateways, previousGateways, elapsedSeconds) {
  const previousCounts = new Map(previousGateways.map((gateway) => [gateway.node, gateway[field]]));
  const getIncrease = (gateway) => Math.max(gateway[field] - (previousCounts.get(gateway.node) ?? Infinity), 0);
  const increase = gateways.reduce((sum, gateway) => sum + getIncrease(gateway), 0);
  // Rounding to kB/s hides the page's own calls.
  const rate = 1000 * Math.round(increase / elapsedSeconds / 1000);
  setText(id, `${formatBytes(rate)}/s`);

  const history = rateHistories[id];
  history.unshift(rate);
  history.splice(HISTORY_LENGTH + 1);
  const maxRate = Math.max(...history, 1);
  const points = history.map((sample, age) => `${HISTORY_LENGTH - age},${10 - (10 * sample) / maxRate}`);
  const baseline = `${HISTORY_LENGTH + 1 - history.length},10 ${HISTORY_LENGTH},10`;
  getElement(`${id}-history`).setAttribute("points", `${points.join(" ")} ${baseline}`);
}

function createNodeRow(node) {
  const createCell = (disk) => {
    const selectDisk = () => { selectedDiskId = disk.id; renderSelection(latestStatus); };
    return createElement("button", { className: "disk", onpointerenter: selectDisk, onfocus: selectDisk });
  };
  return createElement("div", { className: "node" },
    createElement("span", { className: "node-name", title: node.name }, node.name),
    createElement("span", { className: "node-disks" }, ...node.disks.map(createCell)),
    createElement("progress", { title: "Permits in use" }),
    createElement("span", { className: "node-queue", title: "Parts waiting" }));
}

// The rows are created once and then updated, so that the focus stays on its disk.
function renderGrid(status) {
  const grid = getElement("grid");
  if (grid.children.length === 0) {
    grid.append(...status.nodes.map(createNodeRow));
    const nameLength = Math.max(...status.nodes.map((node) => node.name.length));
    grid.style.setProperty("--node-name-width", `${nameLength + 0.5}ch`);
  }
  const gateways = new Map(status.gateways.map((gateway) => [gateway.node, gateway]));
  status.nodes.forEach((node, nodeIndex) => {
    const [, cells, permits, queue] = grid.children[nodeIndex].children;
    const gateway = gateways.get(node.name);
    permits.value = gateway ? gateway.permits_in_use / gateway.permits : 0;
    queue.textContent = gateway?.queue_depth || "";
    node.disks.forEach((disk, diskIndex) => {
      const [cell, condition] = [cells.children[diskIndex], getDiskCondition(node, disk)];
      cell.dataset.condition = condition;
      cell.textContent = CONDITION_SYMBOLS[condition];
      cell.ariaLabel = `${disk.id}: ${condition}`;
    });
  });
  renderSelection(status);
}

function renderSelection(status) {
  const disks = listDisks(status);
  const selected = disks.find((disk) => disk.id === selectedDiskId);
  const cells = getElement("grid").querySelectorAll(".disk");
  cells.forEach((cell, index) => cell.classList.toggle("selected", disks[index].set === selected?.set));
  if (!selected) {
    setText("disk-details", "Each row shows a node's disks, its permits in use and its waiting parts. " +
      "Point at a disk to see its details and its set.");
    return;
  }
  const details = [
    cells[disks.indexOf(selected)].ariaLabel,
    `set ${selected.set}`,
    selected.error,
    selected.total_bytes && `${formatBytes(selected.available_bytes)} free`,
    selected.write_bytes_per_second && `can write ${formatBytes(selected.write_bytes_per_second)}/s`,
    selected.backlog_bytes && `${formatBytes(selected.backlog_bytes)} queued`,
    selected.repair.pending_bytes && `${formatBytes(selected.repair.pending_bytes)} to repair`,
    selected.has_injected_faults && "has injected faults",
  ];
  setText("disk-details", details.filter(Boolean).join(" · "));
}

function renderRedundancy(status) {
  const counts = status.objects_by_live_holders;
  const createGroup = (holderCount, label, objectCount) => {
    const condition = objectCount > 0 ? getHolderCondition(holderCount) : "empty";
    const figure = createElement("p", { className: "figure" }, formatCount(objectCount));
    return createElement("div", { condition }, figure, label);
  };
  getElement("holders").replaceChildren(
    ...[12, 11, 10, 9, 8].map((count) => createGroup(count, `with ${count}`, counts[count])),
    createGroup(0, "unreadable", counts.slice(0, 8).reduce((sum, count) => sum + count)));

  const objects = status.sets.flatMap((set) => set.named_objects);
  objects.sort((first, second) => first.live_holders - second.live_holders);
  setText("risk-count", status.at_risk_objects > 0 ? formatCount(status.at_risk_objects) : "none known");
  getElement("risks").replaceChildren(...objects.map((object) => {
    const failure = object.repair_error && createElement("span", { title: object.repair_error }, "repair failed");
    return createRow(object.name, failure ?? "", createHolderBadge(object.live_holders));
  }));
}

// The bar covers the time since this page first saw the current repair.
function renderRepair(repair) {
  if (repair.pending_objects === 0) {
    repairedBytesAtStart = null;
    getElement("repair-bar").value = 0;
    setText("repair", repair.is_auditing ? "looking for missing shards" : "idle");
    return;
  }
  repairedBytesAtStart = Math.min(repairedBytesAtStart ?? Infinity, repair.repaired_bytes);
  const repairedBytes = repair.repaired_bytes - repairedBytesAtStart;
  getElement("repair-bar").value = repairedBytes / Math.max(repairedBytes + repair.pending_bytes, 1);
  const estimate = repair.remaining_seconds === null ? "" :
    ` at ${formatBytes(repair.bytes_per_second)}/s, about ${formatDuration(repair.remaining_seconds)}`;
  setText("repair", `${formatBytes(repair.pending_bytes)} remaining${estimate}`);
}

function renderStatus(status, requestTime) {
  renderHealth(status.health);
  renderTotals(status);
  if (latestStatus) {
    const elapsedSeconds = (requestTime - latestStatusTime) / 1000;
    renderRate("ingest", "received_bytes", status.gateways, latestStatus.gateways, elapsedSeconds);
    renderRate("reads", "sent_bytes", status.gateways, latestStatus.gateways, elapsedSeconds);
  }
  [latestStatus, latestStatusTime] = [status, requestTime];
  renderGrid(status);
  renderRedundancy(status);
  renderRepair(status.repair);
}

function renderUploads({ uploads, upload_count: uploadCount }) {
  const prefix = uploads.length < uploadCount ? `oldest ${uploads.length} of ` : "";
  setText("upload-count", uploadCount > 0 ? prefix + formatCount(uploadCount) : "none");
  getElement("uploads").replaceChildren(...uploads.map((upload) => createRow(
    upload.name,
    formatDuration((Date.now() - upload.initiated_unix_ms) / 1000),
    formatCount(upload.part_count),
    formatBytes(upload.size),
    createHolderBadge(upload.common_holder_count))));
}

async function pollReport(name, intervalMs, renderReport, renderFailure) {
  const errorElement = getElement(`${name}-error`);
  for (;;) {
    // A hidden page gets no animation frames, so it stops polling.
    await new Promise(requestAnimationFrame);
    const requestTime = performance.now();
    try {
      const response = await fetch(`${name}.json`);
      if (!response.ok) throw new Error(await response.text());
      renderReport(await response.json(), requestTime);
      errorElement.hidden = true;
    } catch (error) {
      errorElement.textContent = `Cannot update the ${name}: ${error.message}`;
      errorElement.hidden = false;
      renderFailure();
    }
    await new Promise((resolve) => setTimeout(resolve, intervalMs));
  }
}

getElement("legend").append(...Object.entries(CONDITION_SYMBOLS).flatMap(([condition, symbol]) =>
  [createElement("span", { className: "disk", condition }, symbol), condition]));
pollReport("status", STATUS_INTERVAL_MS, renderStatus, () => renderHealth("unknown"));
pollReport("uploads", UPLOADS_INTERVAL_MS, renderUploads, () => getElement("uploads").replaceChildren());
