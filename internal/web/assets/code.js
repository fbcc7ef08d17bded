// Shows lines of code, with syntax colours and marked matches.
import { fill, h } from "./dom.js";

/** @typedef {{text: string, style: string}} Piece */

/**
 * @typedef {object} Row
 * @property {number} number is 0 if it is unknown
 * @property {string} [sign] in a patch, where each sign has its own numbers
 * @property {string} text
 * @property {[number, number][]} [ranges] in bytes; present if the line matches
 * @property {boolean} [cut] the text starts partway into the line
 * @property {boolean} [truncated] the line goes on after it
 */

// Prism's grammars backtrack, and run on the page's only thread. Past these sizes, text stays plain.
const maxColouredText = 300_000;
const maxColouredLine = 1000;

/** Linguist's names, in lower case, and extensions, where they aren't Prism's. */
const grammarNames = new Map(Object.entries({
  "c++": "cpp", "c#": "csharp", "objective-c": "objectivec", "protocol buffer": "protobuf", "emacs lisp": "lisp", "common lisp": "lisp",
  plpgsql: "sql", tsql: "sql", plsql: "sql", assembly: "nasm", starlark: "python", vue: "markup",
  h: "c", cc: "cpp", cxx: "cpp", hpp: "cpp", m: "objectivec", rs: "rust", mjs: "js", cjs: "js", pl: "perl", pm: "perl", ex: "elixir",
  exs: "elixir", erl: "erlang", ml: "ocaml", clj: "clojure", el: "lisp", jl: "julia", ps1: "powershell", tf: "hcl", proto: "protobuf",
  gradle: "groovy", mk: "makefile", patch: "diff", asm: "nasm", bzl: "python",
}));

/**
 * It is loaded apart from the page, so that a search never waits for it. Code that is shown before then is drawn again.
 * @type {typeof import("./prism/prism.js").default | undefined}
 */
let Prism;
const prismLoaded = import("./prism/prism.js").then((module) => (Prism = module.default));

/**
 * Says that the text in an element has new nodes, so a range in the old ones must be made anew.
 * @param {Element} element
 */
export const announceDrawn = (element) => element.dispatchEvent(new Event("spur:drawn", { bubbles: true }));

/**
 * Rows of numbered code. Each run of consecutive lines is coloured as one text.
 * @param {Row[]} rows
 * @param {string} language Linguist's name, or a file's extension
 * @param {(line: number, sign?: string) => string} linkTo gives "" for a line that leads nowhere
 */
export function codeBlock(rows, language, linkTo) {
  const block = h("div", { class: "code" });
  /** @type {Row[][]} */
  const runs = [];
  rows.forEach((row, i) => (row.number - 1 === rows[i - 1]?.number && row.sign === rows[i - 1].sign ? runs[runs.length - 1].push(row) : runs.push([row])));
  for (const run of runs) {
    const cells = run.map((row) => h("code", { class: [row.cut && "cut", row.truncated && "truncated"].filter(Boolean).join(" ") }));
    const lines = run.map((row, i) => {
      const href = linkTo(row.number, row.sign);
      const number = href ? h("a", { class: "number", href, tabindex: "-1" }, String(row.number)) : h("span", { class: "number" }, String(row.number || ""));
      const change = row.sign === "+" ? "added" : "removed";
      const sign = !!row.sign && h("span", { class: "sign", role: "img", "aria-label": change }, row.sign);
      return h("div", { class: ["line", row.ranges && "hit", sign && change].filter(Boolean).join(" "), "data-line": String(row.number) }, number, sign, cells[i]);
    });
    block.append(h("div", { class: "run" }, ...chunksOf(lines)));
    const draw = () => colour(run, language).forEach((pieces, i) => fill(cells[i], ...paint(pieces, run[i])));
    draw();
    if (!Prism) prismLoaded.then(draw).then(() => announceDrawn(block));
  }
  return block;
}

// A chunk is taller than a window, and still quick to lay out.
const chunkLines = 100;

/**
 * Groups lines, so that the browser can skip the layout of a file's far parts. Until it has seen a chunk, it takes none of its lines to wrap.
 * @param {HTMLElement[]} lines
 */
function chunksOf(lines) {
  return [...Map.groupBy(lines, (_, i) => Math.floor(i / chunkLines)).values()].map((some) => {
    const chunk = h("div", { class: "chunk" }, ...some);
    chunk.style.containIntrinsicHeight = `auto ${some.length}lh`;
    return chunk;
  });
}

/**
 * Gives the lines around one their true heights. Call it before scrolling there, or the line would move once it is in sight.
 * @param {Element | null | undefined} line
 */
export function layOutAround(line) {
  const chunk = line?.closest(".chunk");
  for (const near of [chunk?.previousElementSibling, chunk, chunk?.nextElementSibling]) near?.classList.add("laid-out");
}

// This much of a line before its match fits a narrow pane, with the match still in sight.
const excerptLead = 40;

/**
 * A matching line for a narrow pane, without its indentation.
 * @param {API.Line} line
 */
export function excerpt(line) {
  const [lead, ...rest] = paint([{ text: line.text, style: "" }], line);
  if (typeof lead !== "string") return h("code", {}, lead, ...rest);
  const characters = [...lead.trimStart()];
  const isLong = rest.length > 0 && characters.length > excerptLead;
  return h("code", {}, isLong ? `…${characters.slice(-excerptLead).join("")}` : lead.trimStart(), ...rest);
}

/**
 * @param {Row[]} run
 * @param {string} language
 * @returns {Piece[][]} the pieces of each line
 */
function colour(run, language) {
  const name = language.toLowerCase();
  const grammar = Prism?.languages[grammarNames.get(name) ?? name];
  const isLong = (/** @type {Row} */ row) => row.text.length > maxColouredLine;
  const text = run.map((row) => (isLong(row) ? "" : row.text)).join("\n");
  const plain = (/** @type {Row} */ row) => [{ text: row.text, style: "" }];
  if (!Prism || typeof grammar !== "object" || text.length > maxColouredText) return run.map(plain);

  // A run that starts inside a block comment would otherwise be coloured as code.
  const opening = /^\s*\*(\s|\/|$)/.test(text) && !["markdown", "md"].includes(name) ? "/*\n" : "";
  /** @type {Piece[][]} */
  const lines = [[]];
  /** @type {(stream: import("./prism/prism.js").Stream, style: string) => void} */
  const walk = (stream, style) => {
    if (Array.isArray(stream)) stream.forEach((part) => walk(part, style));
    else if (typeof stream !== "string") walk(stream.content, [stream.type, stream.alias ?? []].flat().map((type) => `t-${type}`).join(" "));
    else stream.split("\n").forEach((part, i) => (i > 0 ? lines.push([{ text: part, style }]) : lines[lines.length - 1].push({ text: part, style })));
  };
  walk(Prism.tokenize(opening + text, grammar), "");
  return lines.slice(opening ? 1 : 0).map((pieces, i) => (isLong(run[i]) ? plain(run[i]) : pieces));
}

/**
 * Lays a row's matches over its pieces. One mark may hold several pieces.
 * @param {Piece[]} pieces
 * @param {Row} row
 */
function paint(pieces, row) {
  /** @type {(from: number, to: number) => (Node | string)[]} */
  const slice = (from, to) => {
    let end = 0;
    return pieces.flatMap(({ text, style }) => {
      end += text.length;
      const start = end - text.length;
      const part = text.slice(Math.max(from - start, 0), Math.max(to - start, 0));
      return part ? [style ? h("span", { class: style }, part) : part] : [];
    });
  };
  let done = 0;
  const nodes = characterRanges(row).flatMap(([start, end]) => {
    const before = slice(done, start);
    done = end;
    return [...before, h("mark", {}, ...slice(start, end))];
  });
  return [...nodes, ...slice(done, row.text.length)];
}

/**
 * The API counts UTF-8 bytes, and JavaScript counts UTF-16 units.
 * @param {Row} row
 */
function characterRanges({ text, ranges = [] }) {
  if (ranges.length === 0) return [];
  const bytes = new TextEncoder().encode(text);
  const decoder = new TextDecoder("utf-8", { ignoreBOM: true });
  return ranges.map((range) => range.map((at) => (bytes.length === text.length ? at : decoder.decode(bytes.subarray(0, at)).length)));
}
