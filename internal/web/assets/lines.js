// The lines of a file, and choosing some of them. The choice is the URL's fragment.
import { codeBlock } from "./code.js";
import { count, fill, h } from "./dom.js";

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
function chosen() {
  const [, first = "0", start, last = first, end] = /^#L(\d+)(?:C(\d+))?(?:-L(\d+)(?:C(\d+))?)?$/.exec(location.hash) ?? [];
  const [from, to] = [Number(first), Number(last)].sort((a, b) => a - b);
  return { from, to, bytes: start && end && from === to ? [Number(start) - 1, Number(end) - 1] : undefined };
}

/**
 * Choosing lines adds nothing to the history, so Back still leads to the results.
 * @param {number} from
 * @param {number} to
 */
function choose(from, to) {
  history.replaceState(history.state, "", from === to ? `#L${from}` : `#L${Math.min(from, to)}-L${Math.max(from, to)}`);
}

/**
 * @param {string[]} lines
 * @param {string} extension
 * @param {string} rawURL
 * @param {(line: number) => void} onChoice is told the first chosen line, or 0
 */
export function fileLines(lines, extension, rawURL, onChoice) {
  const element = h("div", {});
  const input = h("input", { id: "lines", placeholder: "10-20", pattern: String.raw`\s*L?\d+(\D+\d+)?\s*`, title: "A line, or a range such as 10-20", required: "", autocomplete: "off", enterkeyhint: "go" });
  const chooser = h("form", { class: "chooser" }, h("label", { for: "lines" }, "Lines"), input);

  const highlight = () => {
    const { from, to } = chosen();
    onChoice(from);
    input.value = from === to ? `${from || ""}` : `${from}-${to}`;
    for (const row of element.querySelectorAll(".line")) {
      const line = Number(row.getAttribute("data-line"));
      row.classList.toggle("selected", from <= line && line <= to);
    }
  };

  let shown = "";
  const followHash = () => {
    const choice = chosen();
    const [start, end] = windowOf(choice, lines.length);
    const key = JSON.stringify([start, end, choice.bytes && choice, choice.to > end && choice.to]);
    if (key !== shown) fill(element, ...page(lines, start, end, choice, { extension, rawURL }));
    shown = key;
    highlight();
    (element.querySelector(".selected mark") ?? element.querySelector(".selected .number"))?.scrollIntoView({ block: "center" });
  };

  chooser.addEventListener("submit", (event) => {
    event.preventDefault();
    const [from, to = from] = (input.value.match(/\d+/g) ?? []).map((number) => Math.min(Math.max(Number(number), 1), lines.length));
    choose(from, to);
    followHash();
  });

  let byTouch = false;
  element.addEventListener("pointerdown", (event) => (byTouch = event.pointerType === "touch"));
  element.addEventListener("click", (event) => {
    const line = event.target instanceof HTMLAnchorElement && Number(event.target.parentElement?.dataset.line);
    if (!line) return;
    event.preventDefault();
    const { from, to } = chosen();
    // A finger has no shift key, so its second tap ends a range.
    const extend = from > 0 && (event.shiftKey || (byTouch && from === to));
    choose(extend ? from : line, line);
    highlight();
  });
  return { element, chooser, followHash };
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
 * @param {string[]} lines
 * @param {number} start
 * @param {number} end
 * @param {Choice} choice
 * @param {{extension: string, rawURL: string}} file
 */
function page(lines, start, end, choice, { extension, rawURL }) {
  const rows = lines.slice(start, end).map((text, i) => rowOf(start + i + 1, text, choice));
  const later = choice.to > end ? h("a", { class: "more", href: `#L${end + 1}-L${choice.to}` }, "The rest of the chosen lines")
    : h("a", { class: "more", href: `#L${end + 1}` }, "Later lines");
  return [
    rows.some((row) => row.shortened) && h("p", { class: "more" }, "Very long lines are shortened. ", h("a", { href: rawURL, target: "_blank" }, "Open the raw file"), " for all of them."),
    start > 0 && h("a", { class: "more", href: `#L${start}` }, "Earlier lines"),
    codeBlock(rows, extension, (line) => `#L${line}`),
    end < lines.length && later,
  ];
}

/**
 * A long line is cut to its start, or to the part around the chosen match.
 * @param {number} number
 * @param {string} text
 * @param {Choice} choice
 * @returns {import("./code.js").Row & {shortened?: boolean}}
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
    shortened: start > 0 || end < bytes.length,
  };
}
