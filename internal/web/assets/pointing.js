// Choosing a word of a file, with the mouse, a finger or the keys.
import { fill, h } from "./dom.js";
import { heightUnderPane } from "./panes.js";
import { coveredHeight, firstLineInSight } from "./position.js";
import { rangeOf, wordAt, wordsOf } from "./words.js";

/**
 * @typedef {import("./words.js").Word} Word
 * @typedef {import("./lines.js").FileLines} FileLines
 * @typedef {ReturnType<typeof import("./words.js").highlighter>} Highlighter
 */

/**
 * Whether the syntax colours take the text under the pointer for something other than a name. They can be wrong.
 * @param {MouseEvent} event
 */
export const looksNameless = ({ target }) => target instanceof Element && target.matches(".t-keyword, .t-comment, .t-string");

/**
 * Underlines the name under the mouse, and reports a click on a word. A click that selects text is left alone.
 * @param {FileLines} lines
 * @param {Highlighter} highlight
 * @param {(word: Word, click: MouseEvent) => void} onClick
 */
export function watchPointer(lines, highlight, onClick) {
  /** @param {MouseEvent} event */
  const lineUnder = ({ target }) => lines.shownLine(Number(target instanceof Element && target.closest(".line > code")?.parentElement?.dataset.line));
  lines.element.addEventListener("pointermove", (event) => {
    const shown = lineUnder(event);
    const word = event.buttons || looksNameless(event) ? undefined : wordAt(shown, event);
    highlight("pointed", word ? [word] : []);
    shown?.cell.classList.toggle("pointed", !!word);
  });
  lines.element.addEventListener("pointerleave", () => highlight("pointed", []));
  lines.element.addEventListener("click", (event) => {
    const word = getSelection()?.isCollapsed && wordAt(lineUnder(event), event);
    if (word) onClick(word, event);
  });
}

// This many pixels below a word hold the cursor's button, or the next few lines.
const roomBelow = 64;

/**
 * How far the window must scroll down for nothing to cover a word. It is NaN for one that isn't shown at all.
 * @param {FileLines} lines
 * @param {Word} word
 */
export function distanceFromSight(lines, word) {
  const box = rangeOf(lines.shownLine(word.line), word)?.getBoundingClientRect();
  if (!box) return NaN;
  const bottom = innerHeight - heightUnderPane() - roomBelow;
  return Math.trunc(Math.min(box.top - coveredHeight(), 0) + Math.max(box.bottom - bottom, 0));
}

/**
 * A button that stands for one word of the file. While it has the focus, the arrow keys move it to others.
 * So a file is one stop for Tab, however many words it has.
 * @param {FileLines} lines
 * @param {Highlighter} highlight
 * @param {(word: Word) => void} onPress
 */
export function wordCursor(lines, highlight, onPress) {
  const label = h("span", { "aria-live": "polite" }, "Choose a name to follow");
  const keys = h("span", { class: "keys" }, ...["←", "↑", "↓", "→"].map((key) => h("kbd", {}, key)), " move ", h("kbd", {}, "Enter"), " follows it");
  const element = h("button", { id: "cursor", type: "button" }, label, keys);
  /** @type {Word | undefined} */
  let current;
  const wordsIn = (/** @type {number} */ line) => wordsOf(lines.shownLine(line));

  /**
   * The words of the first line that has some, from this one up or down.
   * @type {(line: number, by: 1 | -1) => Word[]}
   */
  const wordsFrom = (line, by) => {
    while (lines.shownLine(line) && wordsIn(line).length === 0) line += by;
    return wordsIn(line);
  };

  /** @type {Record<string, (from: Word) => Word | undefined>} */
  const moves = {
    ArrowRight: ({ line, offset }) => wordsIn(line).find((word) => word.offset > offset) ?? wordsFrom(line + 1, 1).at(0),
    ArrowLeft: ({ line, offset }) => wordsIn(line).findLast((word) => word.offset < offset) ?? wordsFrom(line - 1, -1).at(-1),
    ArrowDown: ({ line, offset }) => nearest(wordsFrom(line + 1, 1), offset),
    ArrowUp: ({ line, offset }) => nearest(wordsFrom(line - 1, -1), offset),
    Home: ({ line }) => wordsIn(line).at(0),
    End: ({ line }) => wordsIn(line).at(-1),
  };

  const isInSight = (/** @type {Word | undefined} */ word) => !!word && distanceFromSight(lines, word) === 0;

  /** @param {Word | undefined} word */
  const moveTo = (word) => {
    if (!word) return;
    current = word;
    highlight("cursor", [word]);
    fill(label, h("code", {}, word.text), `, line ${word.line}`);
    scrollBy(0, distanceFromSight(lines, word));
  };

  element.addEventListener("focus", () => {
    const marked = wordsFrom(lines.markedLine(), 1).at(0);
    moveTo([current, marked].find(isInSight) ?? wordsFrom(firstLineInSight(), 1).at(0));
  });
  element.addEventListener("blur", () => highlight("cursor", []));
  element.addEventListener("click", () => current && onPress(current));
  element.addEventListener("keydown", (event) => {
    // Alt and an arrow is Back.
    if (!current || !Object.hasOwn(moves, event.key) || event.altKey || event.metaKey) return;
    event.preventDefault();
    moveTo(moves[event.key](current));
  });
  return { element, startAt: (/** @type {Word | undefined} */ word) => (current = word) };
}

/** @type {(words: Word[], offset: number) => Word | undefined} */
const nearest = (words, offset) => words.findLast((word) => word.offset <= offset) ?? words.at(0);
