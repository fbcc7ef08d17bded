// The reader's position in a view: how far it is scrolled, and what has the focus.
// It is saved in the history entry, so it outlasts a reload, and holds nothing but numbers.
import { byId } from "./dom.js";

/**
 * @typedef {object} Position
 * @property {number} results how many were loaded
 * @property {number} anchor the index of the first result in the window, or -1
 * @property {number} [line] the number of a file's first line in the window; it is then the anchor
 * @property {number} scroll from the anchor's top, or the page's
 * @property {number[]} [opened] the indexes of the results that show all their lines
 * @property {number[]} [unfolded] and of those that show their other places
 * @property {number[]} [lengthened] and of those whose further places were loaded
 * @property {number} focus the index of the stop in focus, or -1
 */

const all = (/** @type {string} */ selector) => /** @type {HTMLElement[]} */ ([...byId("view").querySelectorAll(selector)]);

/** What j and k move through: results, or the entries of a folder. */
const stops = () => all(".stop");

/** @param {HTMLElement} stop */
const rowOf = (stop) => stop.closest("article") ?? stop;

const focusedStop = () => stops().findIndex((stop) => rowOf(stop).contains(document.activeElement));

/**
 * The index of the last element that starts above the window, or -1. A file has thousands, so it bisects.
 * @param {HTMLElement[]} elements from the top down
 */
function lastAbove(elements) {
  let [above, below] = [-1, elements.length];
  while (below - above > 1) {
    const middle = Math.floor((above + below) / 2);
    if (elements[middle].getBoundingClientRect().top <= 0) above = middle;
    else below = middle;
  }
  return above;
}

/** @returns {Position} */
export function currentPosition() {
  const results = all(".result");
  const lines = all(".file .line");
  // A result or a line is a better anchor than the page's top, since notices, opened results and a file's other pages come and go.
  const anchor = lastAbove(results);
  const row = lines[lastAbove(lines)];
  const top = (row ?? results[anchor])?.getBoundingClientRect().top ?? -scrollY;
  const matching = (/** @type {string} */ selector) => results.flatMap((result, i) => (result.matches(selector) ? [i] : []));
  return {
    results: all(".typed .result").length, anchor, line: row && Number(row.dataset.line), scroll: -top, focus: focusedStop(),
    opened: matching(".opened"), unfolded: matching(":has(.also[open])"), lengthened: matching(":has(.lengthened)"),
  };
}

/** @param {Position} position */
export function restorePosition({ anchor, line, scroll, focus }) {
  const element = line ? all(`.file [data-line="${line}"]`)[0] : all(".result")[anchor];
  const box = element?.getBoundingClientRect();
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
