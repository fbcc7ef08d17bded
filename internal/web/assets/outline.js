// What a file defines, as links to its lines.
import { count, fill, h } from "./dom.js";
import { remark, reveal, sheet } from "./panes.js";
import { askAbout, failureNotice } from "./source.js";

// A generated file may define tens of thousands of names. The filter reaches those that aren't listed.
const mostRows = 500;

/** @typedef {API.Symbol & {around: API.Symbol[]}} Nested */

/**
 * @param {import("./source.js").Source} source
 * @param {() => void} close
 * @param {AbortSignal} signal
 */
export function outlineSheet(source, close, signal) {
  const filter = h("input", { placeholder: "Filter (o)", "aria-label": "Filter the outline", autocomplete: "off", autocapitalize: "off", spellcheck: "false", enterkeyhint: "go" });
  const form = h("form", {}, h("h2", {}, "Outline"), filter);
  const { element, body } = sheet("outline", form, close);
  /** @type {Nested[]} */
  let symbols = [];
  /** @type {Nested[]} */
  let listed = [];
  let markedLine = 0;
  /** @type {Promise<void> | undefined} */
  let loaded;

  /**
   * Marks the innermost definition that holds a line.
   * @param {number} line
   */
  const mark = (line) => {
    markedLine = line;
    body.querySelector("[aria-current]")?.removeAttribute("aria-current");
    const link = body.querySelectorAll(".stop")[listed.findLastIndex((symbol) => symbol.line <= line && line <= symbol.end_line)];
    link?.setAttribute("aria-current", "location");
    reveal(link);
  };

  const list = () => {
    if (symbols.length === 0) return;
    const typed = filter.value.trim().toLowerCase();
    const found = typed ? matching(symbols, typed) : symbols;
    listed = found.slice(0, mostRows);
    fill(body, h("ul", {}, ...listed.map(rowOf)),
      found.length === 0 && remark("No definition has that in its name."),
      found.length > mostRows && remark(`Filter to see the other ${count(found.length - mostRows, "definition")}.`));
    body.scrollTop = 0;
    if (!typed) mark(markedLine);
  };

  const ask = async () => {
    fill(body, h("div", { class: "loading" }, remark("Loading…")));
    try {
      /** @type {API.Outline} */
      const outline = await askAbout(source, "outline", {}, signal);
      symbols = nested(outline.symbols);
      if (symbols.length > 0) list();
      else fill(body, remark("Spur finds no definitions in this file."));
    } catch (error) {
      if (!signal.aborted) fill(body, failureNotice(error, load));
    }
  };
  const load = () => (loaded = ask());

  const firstLink = () => /** @type {HTMLElement | null} */ (body.querySelector(".stop"));
  filter.addEventListener("input", list);
  filter.addEventListener("keydown", (event) => {
    if (event.key !== "ArrowDown") return;
    event.preventDefault();
    firstLink()?.focus({ preventScroll: true });
  });
  form.addEventListener("submit", async (event) => {
    event.preventDefault();
    await loaded; // Enter may come before the list does.
    firstLink()?.focus({ preventScroll: true });
    firstLink()?.click();
  });
  return { element, filter, load, mark };
}

/**
 * Gives each definition those whose lines lie around its own, from the outermost in.
 * @param {API.Symbol[]} symbols in the file's order
 * @returns {Nested[]}
 */
function nested(symbols) {
  // Deeper rows would have no room for their names.
  const deepest = 5;
  /** @type {API.Symbol[]} */
  let open = [];
  return symbols.map((symbol) => {
    const around = open.filter((outer) => holds(outer, symbol)).slice(0, deepest);
    open = [...around, symbol];
    return { ...symbol, around };
  });
}

/**
 * Names that one statement defines on several lines, as Ruby's attr_reader may, end together and don't hold each other.
 * @type {(outer: API.Symbol, inner: API.Symbol) => boolean}
 */
function holds(outer, inner) {
  const areSiblings = outer.end_line === inner.end_line && outer.parent === inner.parent;
  return outer.line < inner.line && inner.end_line <= outer.end_line && !areSiblings;
}

/**
 * A whole name goes first, so that Enter after "read" doesn't lead to readAll.
 * @param {Nested[]} symbols
 * @param {string} typed in lower case
 */
function matching(symbols, typed) {
  const isWhole = (/** @type {Nested} */ { name, parent }) => [name, `${parent}.${name}`].some((whole) => whole.toLowerCase() === typed);
  const found = symbols.filter(({ name, parent }) => (typed.includes(".") ? `${parent}.${name}` : name).toLowerCase().includes(typed));
  return [...found.filter(isWhole), ...found.filter((symbol) => !isWhole(symbol))].map((symbol) => ({ ...symbol, around: [] }));
}

/**
 * A row names its parent unless it stands under that one's row.
 * @param {Nested} symbol
 */
function rowOf({ name, kind, parent, line, around }) {
  const link = h("a", { class: "stop", href: `#L${line}` }, h("i", { "data-kind": kind, role: "img", "aria-label": kind, title: kind }),
    !!parent && parent !== around.at(-1)?.name && h("span", { class: "parent" }, `${parent}.`), h("span", {}, name));
  if (around.length > 0) link.style.setProperty("--depth", `${around.length}`);
  return h("li", {}, link);
}
