// Numbers as text, and the colours of holder counts.

import { createBadge, createElement } from "./elements.js";

export const SET_SIZE = 12;
const WRITE_QUORUM = 9;
// The characters at the end of a key that stay visible when it is cut off.
const KEY_END_LENGTH = 20;

export const sumValues = (items, getValue) => items.reduce((sum, item) => sum + getValue(item), 0);
export const formatCount = (count) => count.toLocaleString("en");
export const formatPercent = (fraction) => `${Math.round(100 * fraction)}%`;
export const formatRate = (bytesPerSecond) => `${formatBytes(bytesPerSecond)}/s`;
export const joinPhrases = (...phrases) => phrases.filter(Boolean).join(" · ");
export const formatSetList = (sets) => `${sets.length > 1 ? "sets" : "set"} ${sets.join(", ")}`;
export const computeUsedFraction = (freeBytes, totalBytes) => (totalBytes > 0 ? 1 - freeBytes / totalBytes : 0);

// A directional control character would reorder the rest of a key.
const formatKey = (name) =>
  name.replace(/\p{Bidi_Control}/gu, (character) => `\\u{${character.codePointAt(0).toString(16)}}`);

export function createKey(name) {
  const text = formatKey(name);
  const characters = [...new Intl.Segmenter().segment(text)].map(({ segment }) => segment);
  return createElement("span", { class: "key", title: text },
    createElement("span", { class: "key-start" }, characters.slice(0, -KEY_END_LENGTH).join("")),
    createElement("span", { class: "key-end" }, characters.slice(-KEY_END_LENGTH).join("")));
}

export function formatBytes(byteCount) {
  const exponent = Math.floor(Math.log10(Math.max(byteCount, 1)) / 3);
  const value = byteCount / 1000 ** exponent;
  const unit = ["B", "kB", "MB", "GB", "TB", "PB", "EB"][exponent];
  return `${value.toFixed(exponent > 0 && value < 100 ? 1 : 0)} ${unit}`;
}

export function formatDuration(seconds) {
  const units = [[86400, "d"], [3600, "h"], [60, "min"]];
  const [unitSeconds, unit] = units.find(([length]) => seconds >= 2 * length) ?? [1, "s"];
  return `${Math.floor(seconds / unitSeconds)} ${unit}`;
}

export function getHolderCondition(holderCount) {
  if (holderCount === null) return "unknown";
  if (holderCount === SET_SIZE) return "healthy";
  return holderCount >= WRITE_QUORUM ? "warning" : "critical";
}

export const createHolderBadge = (holderCount) =>
  createBadge(`${holderCount ?? "?"} of ${SET_SIZE}`, getHolderCondition(holderCount));
