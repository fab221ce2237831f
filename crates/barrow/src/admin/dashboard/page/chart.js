// The history of ingest, reads and failed requests.

import { createElement, getElement, updateChildren } from "./elements.js";
import { formatCount, formatRate, joinPhrases } from "./format.js";
import { bindControl } from "./view.js";

const MARGIN = { top: 20, right: 66, bottom: 20, left: 66 };
const RATE_TICK_COUNT = 2;
const MIN_TICK_DISTANCE = 56;
const TICK_SECONDS = [60, 120, 300, 600, 900, 1800];

const chart = getElement("chart");
const getRange = bindControl("range", drawChart);
let report = null;
let pointerX = null;

const formatTime = (unixSeconds, timeStyle) => new Date(1000 * unixSeconds).toLocaleTimeString("en-GB", { timeStyle });

// Returns the least of 1, 2 or 5 times a power of ten that is at least `value`.
function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return power * [1, 2, 5, 10].find((factor) => factor * power >= value);
}

// Returns the rate between two grid lines, so that the peak of `series` is below the top one.
const chooseRateStep = (samples, series) =>
  roundUp(Math.max(1000, ...samples.map((sample) => sample[series])) / RATE_TICK_COUNT);

function drawChart() {
  if (!report) return;
  const { end_unix_seconds: endTime, sample_seconds: sampleSeconds } = report;
  const rangeSeconds = Number(getRange());
  const startTime = endTime - rangeSeconds;
  const samples = report.samples.filter(([time]) => time > startTime).map(([time, sample]) => ({
    time, stored: sample.stored_bytes / sampleSeconds, sent: sample.sent_bytes / sampleSeconds, failed: sample.failure_count,
    isPartial: sample.node_count < (sample.cluster_node_count || report.node_count),
  }));
  const [left, right] = [MARGIN.left, chart.clientWidth - MARGIN.right];
  const [top, bottom] = [MARGIN.top, chart.clientHeight - MARGIN.bottom];
  // Each series has its own axis, because a burst of reads would flatten the ingest.
  const rateSteps = { stored: chooseRateStep(samples, "stored"), sent: chooseRateStep(samples, "sent") };
  const getX = (time) => Math.round(10 * (left + (right - left) * (time - startTime) / rangeSeconds)) / 10;
  const getY = (tickIndex) => Math.round(bottom - (bottom - top) * tickIndex / RATE_TICK_COUNT);
  const shapes = [];
  const addShape = (tag, attributes, text) => shapes.push(createElement(`svg:${tag}`, attributes, text));

  for (let index = 0; index <= RATE_TICK_COUNT; index += 1) {
    const y = getY(index);
    addShape("line", { x1: left, x2: right, y1: y, y2: y });
    addShape("text", { class: "rate-tick", x: left - 6, y: y + 4 }, formatRate(index * rateSteps.stored));
    addShape("text", { class: "read-tick", x: right + 6, y: y + 4 }, formatRate(index * rateSteps.sent));
  }
  const timeStep = TICK_SECONDS.find((step) => getX(startTime + step) - left >= MIN_TICK_DISTANCE) ?? rangeSeconds;
  for (let time = Math.ceil(startTime / timeStep) * timeStep; time <= endTime; time += timeStep) {
    addShape("line", { x1: getX(time), x2: getX(time), y1: bottom, y2: bottom + 4 });
    addShape("text", { class: "time-tick", x: getX(time), y: bottom + 16 }, formatTime(time, "short"));
  }

  // A time for which no node has a sample is a gap.
  const tracePath = (series, isArea) => samples.map((sample, index) => {
    const [x, y] = [getX(sample.time), getY(sample[series] / rateSteps[series])];
    const isFirst = samples[index - 1]?.time !== sample.time - sampleSeconds;
    const isLast = samples[index + 1]?.time !== sample.time + sampleSeconds;
    const start = isFirst ? `M${getX(sample.time - sampleSeconds)} ${isArea ? bottom : y}V${y}` : "";
    return `${start}L${x} ${y}${isLast && isArea ? `V${bottom}` : ""}`;
  }).join("");
  const failureMarks = samples.filter((sample) => sample.failed > 0)
    .map(({ time }) => `M${getX(time - sampleSeconds)} ${bottom}H${getX(time)}`);
  const partialBands = samples.filter((sample) => sample.isPartial)
    .map(({ time }) => `M${getX(time - sampleSeconds)} ${bottom}V${top}H${getX(time)}V${bottom}Z`);
  addShape("path", { class: "series-partial", d: partialBands.join("") });
  addShape("path", { class: "series-stored", d: tracePath("stored", true) });
  addShape("path", { class: "series-sent", d: tracePath("sent", false) });
  addShape("path", { class: "series-failed", d: failureMarks.join("") });

  const pointed = pointerX === null ? null : samples.find((sample) => getX(sample.time) >= pointerX);
  if (pointed) {
    addShape("line", { class: "pointer", x1: getX(pointed.time), x2: getX(pointed.time), y1: top, y2: bottom });
    addShape("text", { class: "readout", x: chart.clientWidth, y: 11 }, joinPhrases(formatTime(pointed.time, "medium"),
      pointed.isPartial && "partial",
      `${formatRate(pointed.stored)} in`, `${formatRate(pointed.sent)} out`, `${formatCount(pointed.failed)} failed`));
  }
  updateChildren(chart, shapes);
}

export function renderTraffic(history) {
  report = history;
  drawChart();
}

for (const type of ["pointerdown", "pointermove", "pointerleave"]) {
  chart.addEventListener(type, ({ clientX, pointerType }) => {
    // A finger leaves at the end of each tap, and its readout must stay.
    if (type === "pointerleave" && pointerType === "touch") return;
    pointerX = type === "pointerleave" ? null : clientX - chart.getBoundingClientRect().left;
    drawChart();
  });
}
new ResizeObserver(drawChart).observe(chart);
