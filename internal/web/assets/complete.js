// Completes repo: in the search box, with the repositories that the reader may read.
import { call, Refusal } from "./api.js";
import { byId, fill, h } from "./dom.js";
import { latestOnly, typingPause } from "./tasks.js";

const box = /** @type {HTMLInputElement} */ (byId("q"));
const list = byId("completions");

const mostNames = 8;
// The server finds names only by their start. Any other part is looked for in this many, which is one page of its list.
const searchedNames = 1000;

/** The value of the repo: term that the caret is in: its span, and what stands before the caret. */
function valueAtCaret() {
  const { value } = box;
  const caret = box.selectionStart ?? 0;
  const before = value.slice(0, caret);
  const typed = /(?:^|[\s(])-?repo:([\w./+@~-]*)$/.exec(before)?.[1];
  const inQuotes = before.replace(/\\./g, "").split('"').length % 2 === 0;
  if (typed === undefined || inQuotes) return undefined;
  return { typed: typed.toLowerCase(), start: caret - typed.length, end: caret + value.slice(caret).search(/[\s)]|$/) };
}

/**
 * @param {string} prefix
 * @param {number} limit
 * @param {AbortSignal} signal
 */
async function readableNames(prefix, limit, signal) {
  /** @type {API.RepoList} */
  const { repos } = JSON.parse((await call(`readable?${new URLSearchParams({ prefix, limit: `${limit}` })}`, { signal })).body);
  return repos.map(({ name }) => name);
}

const begin = latestOnly();
/**
 * The first searchedNames, for as long as one term is being typed.
 * @type {string[] | undefined}
 */
let firstNames;

/**
 * The names that begin with what is typed, or else some that hold it, as web/gin holds gin.
 * @param {string} typed
 * @param {AbortSignal} signal
 */
async function namesFor(typed, signal) {
  const names = await readableNames(typed, mostNames, signal).catch((error) => {
    // Among very many repositories, the server needs the owner and its slash.
    if (error instanceof Refusal && error.code === "too_large") return [];
    throw error;
  });
  if (names.length > 0) return names;
  firstNames ??= await readableNames("", searchedNames, signal);
  return firstNames.filter((name) => name.toLowerCase().includes(typed)).slice(0, mostNames);
}

/** Closes the list, and forgets its names. */
export function endCompletion() {
  begin();
  firstNames = undefined;
  offer([]);
}

/** @param {string[]} names */
function offer(names) {
  fill(list, ...names.map((name, i) => h("li", { id: `completion-${i}`, role: "option" }, name)));
  list.ariaBusy = null;
  list.hidden = names.length === 0;
  box.ariaExpanded = String(names.length > 0);
  box.removeAttribute("aria-activedescendant");
}

async function update() {
  const value = valueAtCaret();
  if (!value) return endCompletion();
  const signal = begin();
  // Until the server answers, Tab must not take a name that the last key has ruled out.
  offer([...list.children].map((option) => option.textContent).filter((name) => name.toLowerCase().includes(value.typed)));
  list.ariaBusy = "true";
  // The query can be typed without help, and its search will report a server that fails.
  /** @type {string[]} */
  const names = await typingPause(signal).then(() => namesFor(value.typed, signal)).catch(() => []);
  if (signal.aborted) return;
  const chosen = list.querySelector("[aria-selected]")?.textContent ?? "";
  offer(names);
  choose(list.children[names.indexOf(chosen)]);
}

/** @param {Element | null | undefined} option */
function choose(option) {
  if (!option) return;
  for (const other of list.children) other.ariaSelected = other === option ? "true" : null;
  box.setAttribute("aria-activedescendant", option.id);
}

/** @param {Element} option */
function accept(option) {
  const value = valueAtCaret();
  if (value) box.setRangeText(option.textContent + (value.end === box.value.length ? " " : ""), value.start, value.end, "end");
  endCompletion();
}

/**
 * Enter searches for the query as it is typed, unless a name has been chosen with the arrows.
 * @param {KeyboardEvent} event
 */
function onKey(event) {
  if (list.hidden || event.isComposing) return;
  if (["ArrowLeft", "ArrowRight", "Home", "End"].includes(event.key)) return endCompletion();
  const chosen = list.querySelector("[aria-selected]");
  if (event.key === "ArrowDown") choose(chosen?.nextElementSibling ?? list.firstElementChild);
  else if (event.key === "ArrowUp") choose(chosen?.previousElementSibling ?? list.lastElementChild);
  else if (event.key === "Tab" && !event.shiftKey) accept(chosen ?? list.children[0]);
  else if (event.key === "Enter" && chosen) accept(chosen);
  else if (event.key === "Escape") endCompletion();
  else return;
  event.preventDefault();
  event.stopPropagation();
}

export function startCompletion() {
  box.addEventListener("input", update);
  box.addEventListener("keydown", onKey);
  for (const type of ["blur", "click"]) box.addEventListener(type, endCompletion);
  list.addEventListener("mousedown", (event) => event.preventDefault()); // The box keeps the focus.
  list.addEventListener("click", ({ target }) => target instanceof HTMLLIElement && accept(target));
}
