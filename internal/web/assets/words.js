// Finds the words of a file on the screen. A word has no element of its own, so a file costs no more to show
// for having them, and its text is selected and copied as any other is.
import { asShown } from "./dom.js";
import { countAbove } from "./position.js";

/**
 * The part of a line that is on the screen: its text, how many bytes of the line come before that, and its element.
 * @typedef {{line: number, text: string, start: number, cell: HTMLElement}} ShownLine
 */

/**
 * A word of the file. Its offset counts the UTF-8 bytes before it in its line, as the API does.
 * @typedef {{line: number, offset: number, text: string}} Word
 */

// What may be a name in any language. The server knows which signs also belong to it, as in $this or save!.
const wordPattern = /(?<![\p{L}\p{M}\p{N}_])[\p{L}_][\p{L}\p{M}\p{N}_]*/gu;

/** @param {string} text */
export const byteLength = (text) => new TextEncoder().encode(text).length;

/**
 * @param {ShownLine | undefined} shown
 * @returns {Word[]}
 */
export function wordsOf(shown) {
  if (!shown) return [];
  let offset = shown.start;
  let counted = 0;
  return [...shown.text.matchAll(wordPattern)].map(({ 0: text, index }) => {
    offset += byteLength(shown.text.slice(counted, index));
    counted = index;
    return { line: shown.line, offset, text };
  });
}

/**
 * Widens a word to the name that the server found there.
 * @param {Word} word
 * @param {string} name
 * @returns {Word}
 */
export const widened = (word, name) => ({ line: word.line, offset: word.offset - byteLength(name.slice(0, Math.max(name.indexOf(word.text), 0))), text: name });

/**
 * Where a word is on the screen. It is undefined for one in a part of its line that isn't shown.
 * @param {ShownLine | undefined} shown
 * @param {Word} word
 */
export function rangeOf(shown, { offset, text }) {
  if (!shown || offset < shown.start) return undefined;
  const { read: index } = new TextEncoder().encodeInto(shown.text, new Uint8Array(offset - shown.start));
  if (!shown.text.startsWith(text, index)) return undefined;
  const start = asShown(shown.text.slice(0, index)).length;
  const end = start + text.length;

  const range = new Range();
  const nodes = document.createTreeWalker(shown.cell, NodeFilter.SHOW_TEXT);
  for (let passed = 0; passed < end && nodes.nextNode();) {
    const node = /** @type {Text} */ (nodes.currentNode);
    if (passed <= start) range.setStart(node, Math.min(start - passed, node.length));
    range.setEnd(node, Math.min(end - passed, node.length));
    passed += node.length;
  }
  return range;
}

/**
 * The word under the pointer.
 * @param {ShownLine | undefined} shown
 * @param {MouseEvent} pointer
 */
export function wordAt(shown, { clientX: x, clientY: y }) {
  // A line is this much taller than its letters, on each side.
  const leading = 3;
  const isUnder = (/** @type {DOMRect} */ box) => box.left <= x && x <= box.right && box.top - leading <= y && y <= box.bottom + leading;
  const boxesOf = (/** @type {Word} */ word) => [...(rangeOf(shown, word)?.getClientRects() ?? [])];
  // A minified line wraps into many rows, and only the pointer's is looked through.
  const words = wordsOf(shown);
  const rowStart = countAbove(words, (word) => boxesOf(word).every((box) => box.bottom + leading < y));
  const rowEnd = countAbove(words, (word) => boxesOf(word).some((box) => box.top - leading <= y));
  return words.slice(rowStart, rowEnd).find((word) => boxesOf(word).some(isUnder));
}

/**
 * Colours words, by the ::highlight rules of panes.css. It returns a function that replaces the words of one rule.
 * @param {import("./lines.js").FileLines} lines
 * @param {AbortSignal} signal ends with the view
 */
export function highlighter(lines, signal) {
  /** @type {Map<string, Word[]>} */
  const wanted = new Map();
  /** @type {(rule: string, words: Word[]) => void} */
  const highlight = (rule, words) => {
    wanted.set(rule, words);
    const ranges = words.flatMap((word) => rangeOf(lines.shownLine(word.line), word) ?? []);
    if (ranges.length > 0 && !signal.aborted) CSS.highlights.set(rule, new Highlight(...ranges));
    else CSS.highlights.delete(rule);
  };
  lines.element.addEventListener("spur:drawn", () => wanted.forEach((words, rule) => highlight(rule, words)));
  signal.addEventListener("abort", () => wanted.forEach((_, rule) => CSS.highlights.delete(rule)));
  return highlight;
}
