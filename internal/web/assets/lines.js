// The lines of a file, and choosing some of them. The choice is the URL's fragment.
import { announceDrawn, codeBlock, layOutAround } from "./code.js";
import { count, fill, h } from "./dom.js";
import { navigate } from "./links.js";
import { notice } from "./notices.js";

// A file may hold 100 MiB, which no browser lays out. These bound what is shown at once.
const pageLines = 5000;
const mostLines = 20_000;
const maxLineBytes = 5000;
// How much of a long line is shown before the match that a link names.
const leadBytes = 200;

/**
 * Lines from and to are 0 if none is chosen. Bytes are a match in a long line, as a range from 0.
 * @typedef {{from: number, to: number, bytes?: [number, number]}} Choice
 */

/**
 * Reads #L12, #L12-L20, or #L12C6001-L12C6010.
 * @returns {Choice}
 */
export function chosen() {
  const [, first = "0", start, last = first, end] = /^#L(\d+)(?:C(\d+))?(?:-L(\d+)(?:C(\d+))?)?$/.exec(location.hash) ?? [];
  const [from, to] = [Number(first), Number(last)].sort((a, b) => a - b);
  return { from, to, bytes: start && end && from === to ? [Number(start) - 1, Number(end) - 1] : undefined };
}

/** @type {Choice} */
const nothing = { from: 0, to: 0 };

/** Reads #at5001, which shows a line's page and chooses nothing. */
const pagedTo = () => Number(/^#at(\d+)$/.exec(location.hash)?.[1] ?? 0);

// A comma only ever separates thousands, as it does where the page writes a number.
const typedNumber = String.raw`L?(\d{1,3}(?:,\d{3})+|\d+)`;
const typedRange = String.raw`\s*${typedNumber}(?:(?:\s*(?:[\-–:]|\.\.|to)\s*|\s+)${typedNumber})?\s*`;

/**
 * @typedef {object} FileOptions
 * @property {string} extension
 * @property {string} rawURL
 * @property {boolean} outdated the URL's lines are those of another version, so they aren't marked
 * @property {(choice: Choice) => void} onMark is told which lines are marked
 * @property {() => void} onChoice is told that the reader has chosen lines
 */

/**
 * @param {string[]} lines
 * @param {FileOptions} options
 */
export function fileLines(lines, { extension, rawURL, outdated, onMark, onChoice }) {
  const element = h("div", {});
  const input = h("input", { id: "lines", placeholder: "10-20", pattern: typedRange, title: "A line, or a range such as 10-20", required: "", autocomplete: "off", enterkeyhint: "go" });
  const chooser = h("form", { class: "chooser" }, h("label", { for: "lines" }, "Lines"), input);
  const lengthText = `This file has ${count(lines.length, "line")}.`;
  const pastTheEnd = h("div", { class: "past-the-end" });
  const marked = () => (outdated ? nothing : chosen());

  /**
   * Choosing lines adds nothing to the history, so Back still leads to the results.
   * @type {(from: number, to: number) => void}
   */
  const choose = (from, to) => {
    history.replaceState(history.state, "", from === to ? `#L${from}` : `#L${Math.min(from, to)}-L${Math.max(from, to)}`);
    outdated = false;
    onChoice();
  };

  const highlight = () => {
    const { from, to } = marked();
    fill(pastTheEnd, from > lines.length && notice("warning", `There is no line ${from.toLocaleString("en")}`, lengthText));
    onMark({ from, to });
    input.value = from === to ? `${from || ""}` : `${from}-${to}`;
    input.setCustomValidity("");
    for (const row of element.querySelectorAll(".line")) {
      const line = Number(row.getAttribute("data-line"));
      row.classList.toggle("selected", from <= line && line <= to);
    }
  };

  // The line that the reader has just tapped. One that a link chose starts no range.
  let tapped = 0;
  let shown = "";
  /** @type {FileRow[]} */
  let rows = [];
  /** @param {number} [firstLine] must be among those shown, since the reader was there */
  const followHash = (firstLine) => {
    const choice = marked();
    const wanted = pagedTo() ? { from: pagedTo(), to: pagedTo() } : chosen();
    const [start, end] = windowOf(firstLine ? including(wanted, firstLine) : wanted, lines.length);
    tapped = 0;
    const key = JSON.stringify([start, end, choice.bytes && choice, choice.to > end && choice.to]);
    if (key !== shown) {
      rows = lines.slice(start, end).map((text, i) => rowOf(start + i + 1, text, choice));
      fill(element, ...page(rows, lines.length, choice, { extension, rawURL }));
      announceDrawn(element);
    }
    shown = key;
    highlight();
    const target = element.querySelector(".selected mark") ?? element.querySelector(`[data-line="${wanted.from}"] .number`);
    layOutAround(target);
    target?.scrollIntoView({ block: "center" });
  };

  input.addEventListener("input", () => input.setCustomValidity(""));
  chooser.addEventListener("submit", (event) => {
    event.preventDefault();
    const [, first = "", last = first] = new RegExp(`^${typedRange}$`).exec(input.value) ?? [];
    const [from, to] = [first, last].map((number) => Math.max(Number(number.replaceAll(",", "")), 1)).sort((a, b) => a - b);
    if (from > lines.length) {
      input.setCustomValidity(lengthText);
      input.reportValidity();
      return;
    }
    choose(from, Math.min(to, lines.length));
    followHash();
  });

  let byTouch = false;
  element.addEventListener("pointerdown", (event) => (byTouch = event.pointerType === "touch"));
  element.addEventListener("click", (event) => {
    const line = event.target instanceof HTMLAnchorElement && Number(event.target.parentElement?.dataset.line);
    if (!line) return;
    event.preventDefault();
    // A finger has no shift key, so its second tap ends a range.
    const start = event.shiftKey ? marked().from : byTouch && tapped;
    choose(start || line, line);
    tapped = start ? 0 : line;
    highlight();
  });

  /**
   * Goes to other lines, in a new entry of the history.
   * @param {string} fragment
   */
  const jumpTo = (fragment) => {
    outdated = false;
    navigate(fragment);
    onChoice();
  };

  const cells = element.getElementsByTagName("code");
  /** @type {(line: number) => import("./words.js").ShownLine | undefined} */
  const shownLine = (line) => {
    const index = line - rows[0]?.number;
    const row = rows[index];
    return row && { line, text: row.part?.text ?? row.text, start: row.part?.start ?? 0, cell: cells[index] };
  };
  return { element, chooser, pastTheEnd, followHash, jumpTo, shownLine, markedLine: () => marked().from };
}

/** @typedef {ReturnType<typeof fileLines>} FileLines */

/**
 * If the line is shortened, `part` is the text that is left of it, and the byte at which that starts.
 * @typedef {import("./code.js").Row & {part?: {text: string, start: number}}} FileRow
 */

/**
 * Widens a range to hold a line. If both can't be shown at once, the line wins.
 * @param {Choice} range
 * @param {number} line
 * @returns {Choice}
 */
function including(range, line) {
  const from = Math.min(range.from || line, line);
  return { from: line - from < mostLines - pageLines ? from : line, to: Math.max(range.to, line) };
}

/**
 * The indexes of the lines to show: the pages that hold the choice, or as many of them as fit.
 * @param {Choice} choice
 * @param {number} total
 */
function windowOf({ from, to }, total) {
  const pageOf = (/** @type {number} */ line) => Math.max(Math.floor((Math.min(line, total) - 1) / pageLines), 0) * pageLines;
  const start = pageOf(from);
  return [start, Math.min(pageOf(to) + pageLines, start + mostLines, total)];
}

/**
 * @param {FileRow[]} rows
 * @param {number} total how many lines the file has
 * @param {Choice} choice
 * @param {{extension: string, rawURL: string}} file
 */
function page(rows, total, choice, { extension, rawURL }) {
  const start = rows[0].number - 1;
  const end = start + rows.length;
  const later = choice.to > end ? h("a", { class: "more", href: `#L${end + 1}-L${choice.to}` }, "The rest of the chosen lines")
    : h("a", { class: "more", href: `#at${end + 1}` }, "Later lines");
  return [
    rows.some((row) => row.part) && h("p", { class: "more" }, "Very long lines are shortened. ", h("a", { href: rawURL, target: "_blank" }, "Open the raw file"), " for all of them."),
    start > 0 && h("a", { class: "more", href: `#at${start}` }, "Earlier lines"),
    codeBlock(rows, extension, (line) => `#L${line}`),
    end < total && later,
  ];
}

/**
 * A long line is cut to its start, or to the part around the chosen match.
 * @param {number} number
 * @param {string} text
 * @param {Choice} choice
 * @returns {FileRow}
 */
function rowOf(number, text, choice) {
  const match = number === choice.from ? choice.bytes : undefined;
  if (!match && text.length <= maxLineBytes) return { number, text };
  const bytes = new TextEncoder().encode(text);
  const characterStart = (/** @type {number} */ at) => {
    while (at > 0 && (bytes[at] & 0xc0) === 0x80) at--;
    return at;
  };
  const start = match && match[1] > maxLineBytes && match[0] < bytes.length ? characterStart(Math.max(match[0] - leadBytes, 0)) : 0;
  const end = characterStart(Math.min(start + maxLineBytes, bytes.length));
  const part = new TextDecoder("utf-8", { ignoreBOM: true }).decode(bytes.subarray(start, end));
  return {
    number,
    text: end < bytes.length ? `${part} … (${count(bytes.length - end, "more byte")})` : part,
    ranges: match && match[0] < end ? [[match[0] - start, Math.min(match[1], end) - start]] : undefined,
    cut: start > 0,
    part: start > 0 || end < bytes.length ? { text: part, start } : undefined,
  };
}
