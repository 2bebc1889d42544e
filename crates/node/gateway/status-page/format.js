// Text and elements. All text enters the document as text nodes.

import { chain } from "./api.js";

export const getElement = (id) => document.getElementById(id);
export const sumValues = (values) => values.reduce((sum, value) => sum + (value ?? 0), 0);

export function createElement(tag, children, properties = {}) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

export function formatNumber(value, unit = "", maximumFractionDigits = 0) {
  return Number.isFinite(value) ? value.toLocaleString("en", { maximumFractionDigits }) + unit : "–";
}

export const formatShare = (share) => formatNumber(100 * (share ?? NaN), "%", 2);

export function formatDuration(durationMs) {
  const seconds = Math.floor(durationMs / 1000);
  if (seconds < 120) return `${seconds} s`;
  return seconds < 7200 ? `${Math.floor(seconds / 60)} min` : `${Math.floor(seconds / 3600)} h`;
}

export function formatTime(timestampMs) {
  // A sender chooses its deadline, which may exceed the range of Date.
  if (timestampMs >= Date.UTC(10000, 0)) return "after the year 9999";
  return timestampMs ? `${new Date(timestampMs).toISOString().slice(0, 19).replace("T", " ")} UTC` : undefined;
}

// Amounts can exceed 2^53, so they are never converted to Number.
export function formatAmount(minorUnits, code) {
  const { decimals } = chain.currencies.find((currency) => currency.code === code);
  const digits = minorUnits.padStart(decimals + 1, "0");
  const integerPart = BigInt(digits.slice(0, digits.length - decimals)).toLocaleString("en");
  return `${integerPart}${decimals ? "." + digits.slice(-decimals) : ""} ${code}`;
}

// Escapes the characters that are invisible or reorder text, and isolates the text's direction.
export function createUserText(text) {
  const escapeCharacter = (character) => `\\u{${character.codePointAt(0).toString(16)}}`;
  return createElement("bdi", [text.replace(/[\p{Cc}\p{Bidi_Control}\p{Zl}\p{Zp}\u200b\u2060\ufeff]/gu, escapeCharacter)]);
}
