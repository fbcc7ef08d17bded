// The reader's position in a view: how far it is scrolled, and what has the focus.
// It is saved in the history entry, so it outlasts a reload, and holds nothing but numbers.
import { byId } from "./dom.js";

/**
 * @typedef {object} Position
 * @property {number} results how many were loaded
 * @property {number} anchor the index of the first result in the window, or -1
 * @property {number} scroll from the anchor's top, or the page's
 * @property {number} focus the index of the stop in focus, or -1
 */

const all = (/** @type {string} */ selector) => /** @type {HTMLElement[]} */ ([...byId("view").querySelectorAll(selector)]);

/** What j and k move through: results, or the entries of a folder. */
const stops = () => all(".stop");

/** @param {HTMLElement} stop */
const rowOf = (stop) => stop.closest("article") ?? stop;

const focusedStop = () => stops().findIndex((stop) => rowOf(stop).contains(document.activeElement));

/** @returns {Position} */
export function currentPosition() {
  const results = all(".result");
  // A result is a better anchor than the page's top, since notices and opened results come and go.
  const anchor = results.findLastIndex((result) => result.getBoundingClientRect().top <= 0);
  const scroll = anchor < 0 ? scrollY : -results[anchor].getBoundingClientRect().top;
  return { results: results.length, anchor, scroll, focus: focusedStop() };
}

/** @param {Position} position */
export function restorePosition({ anchor, scroll, focus }) {
  const box = all(".result")[anchor]?.getBoundingClientRect();
  const gap = 14; // between results
  scrollTo(0, box ? scrollY + box.top + Math.min(scroll, box.height + gap) : scroll);
  stops()[focus]?.focus({ preventScroll: true });
}

/**
 * Moves the focus to the next or the previous stop. If none has it, the first one in the window gets it.
 * @param {1 | -1} by
 */
export function step(by) {
  const list = stops();
  const from = focusedStop();
  const covered = parseFloat(document.documentElement.style.getPropertyValue("--covered")) || 0;
  const next = from < 0 ? list.find((stop) => stop.getBoundingClientRect().top >= covered) ?? list.at(-1) : list[from + by] ?? list[from];
  if (!next) return;
  next.focus({ preventScroll: true });
  rowOf(next).scrollIntoView({ block: "nearest" });
  // A result may be taller than the window.
  next.scrollIntoView({ block: "nearest" });
}

/** Tells the style sheet how much of the window's top is under bars that stay there. */
export function measureBars() {
  const heightOf = (/** @type {Element | null} */ bar) => (bar && getComputedStyle(bar).position === "sticky" ? bar.getBoundingClientRect().height : 0);
  const header = heightOf(byId("top"));
  const { style } = document.documentElement;
  style.setProperty("--header", `${header}px`);
  style.setProperty("--covered", `${header + heightOf(document.querySelector(".browse .bar"))}px`);
}
