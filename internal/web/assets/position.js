// The reader's position in a view: how far it is scrolled, and what has the focus.
// It is saved in the history entry, so it outlasts a reload, and holds nothing but numbers.
import { layOutAround } from "./code.js";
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
 * @property {{blob: number, line: number, offset: number}} [followed] the word whose definitions and uses are shown, and the start of its file's id
 * @property {number} focus the index of the stop in focus, or -1
 */

const all = (/** @type {string} */ selector) => /** @type {HTMLElement[]} */ ([...byId("view").querySelectorAll(selector)]);

/** What j and k move through: results, the entries of a folder, or the links beside a file. */
const stops = () => all(".stop");

/** @param {HTMLElement} stop */
const rowOf = (stop) => stop.closest("article") ?? stop;

const focusedStop = (list = stops()) => list.findIndex((stop) => rowOf(stop).contains(document.activeElement));

/**
 * How many things are above some height. There may be thousands, so it bisects.
 * @template T
 * @param {T[]} things from the top down
 * @param {(thing: T) => boolean} isAbove
 */
export function countAbove(things, isAbove) {
  let [low, high] = [0, things.length];
  while (low < high) {
    const middle = Math.floor((low + high) / 2);
    if (isAbove(things[middle])) low = middle + 1;
    else high = middle;
  }
  return low;
}

/**
 * The index of the last element that starts above a height in the window, or -1.
 * @param {HTMLElement[]} elements from the top down
 */
const lastAbove = (elements, top = 0) => countAbove(elements, (element) => element.getBoundingClientRect().top <= top) - 1;

/**
 * A file's last line that starts above a height in the window. It finds the chunk first, since the lines of one that isn't laid out may overlap the next.
 * @param {number} top
 * @returns {HTMLElement | undefined}
 */
function lineAbove(top) {
  const chunks = all(".file .chunk");
  const lines = /** @type {HTMLElement[]} */ ([...(chunks[lastAbove(chunks, top)]?.children ?? [])]);
  return lines[lastAbove(lines, top)];
}

/** @returns {Position} */
export function currentPosition() {
  const results = all(".result");
  // A result or a line is a better anchor than the page's top, since notices, opened results and a file's other pages come and go.
  const anchor = lastAbove(results);
  const row = lineAbove(0);
  const top = (row ?? results[anchor])?.getBoundingClientRect().top ?? -scrollY;
  const matching = (/** @type {string} */ selector) => results.flatMap((result, i) => (result.matches(selector) ? [i] : []));
  return {
    results: all(".typed .result").length, anchor, line: row && Number(row.dataset.line), scroll: -top, focus: focusedStop(),
    opened: matching(".opened"), unfolded: matching(":has(.also[open])"), lengthened: matching(":has(.lengthened)"),
  };
}

/** @param {Position} position */
export function restorePosition(position) {
  const { anchor, line, scroll } = position;
  const element = line ? all(`.file [data-line="${line}"]`)[0] : all(".result")[anchor];
  layOutAround(element);
  const box = element?.getBoundingClientRect();
  const gap = 14; // between results
  scrollTo(0, box ? scrollY + box.top + Math.min(scroll, box.height + gap) : scroll);
  restoreFocus(position);
}

/**
 * Returns the stop that it gave the focus to, if that is there.
 * @param {Position} position
 * @returns {HTMLElement | undefined}
 */
export function restoreFocus({ focus }) {
  const stop = stops()[focus];
  if (stop?.matches("details a")) stop.closest("details")?.setAttribute("open", "");
  stop?.focus({ preventScroll: true });
  return stop;
}

/** How much of the window's top is under bars, as measureBars found. */
export const coveredHeight = () => parseFloat(document.documentElement.style.getPropertyValue("--covered")) || 0;

/** The number of a file's first line that no bar covers. */
export function firstLineInSight() {
  const covered = lineAbove(coveredHeight());
  return covered ? Number(covered.dataset.line) + 1 : Number(all(".file .line")[0]?.dataset.line);
}

/**
 * Moves the focus to the next or the previous stop. If none has it, the first one in the window gets it.
 * @param {1 | -1} by
 */
export function step(by) {
  const list = stops().filter((stop) => stop.checkVisibility());
  const from = focusedStop(list);
  const covered = coveredHeight();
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
