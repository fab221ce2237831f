// Polls the reports, and marks what is shown from an old one.

import { renderTraffic } from "./chart.js";
import { getElement, setText } from "./elements.js";
import { formatDuration } from "./format.js";
import { renderHardware } from "./hardware.js";
import { renderOverview } from "./overview.js";
import { renderRedundancy } from "./redundancy.js";
import { renderUploads } from "./uploads.js";

const MAX_AGE_MS = 10_000;
const REQUEST_TIMEOUT_MS = 120_000;

// Requests overlap, so that a report that takes 6 s stays fresh. A browser sends 6 at a time.
class Feed {
  report = null;
  error = null;
  // A report is as old as its request, however late it arrives.
  reportTime = Date.now();
  lastSequenceNumber = 0;
  requestTime = 0;
  requestCount = 0;

  constructor(name, intervalMs, maxRequestCount, renderers) {
    Object.assign(this, { name, intervalMs, maxRequestCount, renderers });
  }

  async fetchReportIfDue() {
    if (getAgeMs(this.requestTime) < this.intervalMs || this.requestCount >= this.maxRequestCount) return;
    const requestTime = (this.requestTime = Date.now());
    const sequenceNumber = performance.now();
    let [report, error] = [null, null];
    this.requestCount += 1;
    try {
      const signal = AbortSignal.timeout(REQUEST_TIMEOUT_MS);
      const response = await fetch(`${this.name}.json`, { signal, cache: "no-store" });
      if (response.ok) report = await response.json();
      else error = await response.text();
    } catch ({ message }) {
      error = `barrow admin dashboard does not answer (${message})`;
    }
    this.requestCount -= 1;
    if (sequenceNumber < this.lastSequenceNumber) return;
    [this.lastSequenceNumber, this.error] = [sequenceNumber, error];
    if (report) {
      this.renderers.forEach((render) => render(report));
      [this.report, this.reportTime] = [report, requestTime];
    }
    renderFreshness();
  }

  isStale() {
    return isPageFrozen || getAgeMs(this.reportTime) > MAX_AGE_MS;
  }

  formatAge() {
    return formatDuration(getAgeMs(this.reportTime) / 1000);
  }
}

// Unlike `performance.now`, the wall clock also advances while the computer sleeps.
const getAgeMs = (time) => Math.abs(Date.now() - time);
const statusFeed = new Feed("status", 2000, 3, [renderOverview, renderHardware, renderRedundancy]);
const feeds = [statusFeed, new Feed("uploads", 3000, 2, [renderUploads]), new Feed("traffic", 3000, 1, [renderTraffic])];
let isPageFrozen = false;

function renderHeader() {
  const { report, error } = statusFeed;
  const [isStale, age] = [statusFeed.isStale(), statusFeed.formatAge()];
  let [text, condition] = report ? [report.headline.text, report.headline.severity ?? "healthy"] : ["connecting", "unknown"];
  if (error) [text, condition] = ["unknown", "unknown"];
  if (isStale) [text, condition] = ["stale", "stale"];
  getElement("health").dataset.condition = condition;
  setText("health", text);
  setText("age", report ? `${isStale ? `was ${report.headline.text}` : "updated"} ${age} ago` : "");
  document.title = `Barrow: ${text}`;
}

function renderFreshness() {
  renderHeader();
  for (const feed of feeds) {
    const staleLabel = feed.report ? `stale: ${feed.formatAge()} old` : "no data";
    for (const section of document.querySelectorAll(`[data-feed=${feed.name}]`)) {
      if (feed.isStale()) section.dataset.stale = staleLabel;
      else delete section.dataset.stale;
    }
    const isOverdue = feed === statusFeed && feed.isStale();
    const error = feed.error ?? (isOverdue ? `no current answer for ${feed.formatAge()}` : null);
    setText(`${feed.name}-error`, error && `Cannot update the ${feed.name}: ${error}`);
    getElement(`${feed.name}-error`).hidden = !error;
  }
}

function handleTick() {
  renderFreshness();
  // A hidden tab shows only its title.
  (document.hidden ? [statusFeed] : feeds).forEach((feed) => feed.fetchReportIfDue());
}

for (const type of ["freeze", "resume"]) {
  document.addEventListener(type, () => {
    isPageFrozen = type === "freeze";
    renderFreshness();
  });
}
new Worker("clock.js").onmessage = handleTick;
handleTick();
