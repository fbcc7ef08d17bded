// The header's search box and theme button, and the keyboard.
import { endCompletion, startCompletion } from "./complete.js";
import { byId } from "./dom.js";
import { navigate, searchURL } from "./links.js";
import { step } from "./position.js";
import { editQuery, qualifier } from "./query.js";
import { parentOf, scopeOf } from "./refs.js";
import { store, stored } from "./storage.js";

export const queryBox = /** @type {HTMLInputElement} */ (byId("q"));

/** @param {string} query */
export function setQuery(query) {
  queryBox.value = query;
  endCompletion();
  showCase();
}

// What scopeTo last wrote. While the box holds just that, it follows the ref in view too.
let offered = "";

/**
 * Offers a search of the repository or ref in view, unless the box holds a query that may find something in it.
 * @param {string} repo
 */
export function scopeTo(repo) {
  const scope = qualifier("repo", parentOf(repo));
  const words = queryBox.value.toLowerCase().split(/[\s()]+/).filter(Boolean);
  const scopes = words.filter((word) => /^repo:[^*?{]*$/.test(word)); // A glob may well include it.
  const elsewhere = scopes.length > 0 && !scopes.includes(scope.toLowerCase());
  if (words.length > 0 && !elsewhere && queryBox.value !== offered) return;
  offered = `${scopeOf(repo)} `;
  setQuery(offered);
}

/**
 * If the server can't say, the search will report that.
 * @param {string} query
 */
async function hasExactCase(query) {
  return query.includes("case:") && editQuery(query, {}).then((edited) => edited.exact_case, () => false);
}

async function showCase() {
  const query = queryBox.value;
  const exact = await hasExactCase(query);
  if (queryBox.value === query) byId("case").ariaPressed = String(exact);
}

async function toggleCase() {
  const query = queryBox.value.trim();
  if (query === "" || query === "case:yes") {
    setQuery(query ? "" : "case:yes ");
    queryBox.focus();
    return;
  }
  navigate(searchURL(query, { case: (await hasExactCase(query)) ? "no" : "yes" }));
}

export function startControls() {
  byId("search").addEventListener("submit", (event) => {
    event.preventDefault();
    navigate(searchURL(queryBox.value.trim()));
  });
  queryBox.addEventListener("input", showCase);
  byId("case").addEventListener("click", toggleCase);
  for (const example of byId("help").querySelectorAll("a")) example.href = searchURL(example.text);
  addEventListener("keydown", onKey);
  startCompletion();
  startTheme();
}

/** @type {Map<string, () => unknown>} */
const viewKeys = new Map();

/**
 * Adds keys for as long as a view is shown.
 * @param {Record<string, () => unknown>} actions
 * @param {AbortSignal} signal ends with the view
 */
export function addKeys(actions, signal) {
  signal.throwIfAborted();
  for (const [key, action] of Object.entries(actions)) viewKeys.set(key, action);
  signal.addEventListener("abort", () => viewKeys.clear());
}

/** @param {KeyboardEvent} event */
function onKey(event) {
  if (event.ctrlKey || event.metaKey || event.altKey || event.isComposing) return;
  if (event.target === queryBox && event.key === "ArrowDown") step(1);
  else if (event.target instanceof HTMLInputElement) {
    if (event.key === "Escape") event.target.blur();
    return;
  } else if (event.key === "/") select(queryBox);
  else if (event.key === "?") byId("help").togglePopover();
  else if (event.key === "j") step(1);
  else if (event.key === "k") step(-1);
  else if (event.key === "f") focusFilters();
  else if (event.key === "l") select(document.querySelector("#lines"));
  else if (event.key === "t") document.getElementById("finder")?.showPopover();
  else if (event.key === "w") document.getElementById("refs")?.showPopover();
  else if (viewKeys.has(event.key) && !document.querySelector(":popover-open")) viewKeys.get(event.key)?.();
  else return;
  event.preventDefault();
}

/** @param {HTMLInputElement | null} input */
function select(input) {
  input?.focus();
  input?.select();
}

function focusFilters() {
  document.querySelector(".filters details")?.setAttribute("open", "");
  /** @type {HTMLElement | null} */ (document.querySelector(".filters :is(.chips, details) :is(a, input)"))?.focus();
}

/** The system's theme holds until the user picks the other. */
function startTheme() {
  const { dataset } = document.documentElement;
  dataset.theme = stored("theme") ?? "";
  byId("theme").addEventListener("click", () => {
    const dark = dataset.theme ? dataset.theme === "dark" : matchMedia("(prefers-color-scheme: dark)").matches;
    dataset.theme = dark ? "light" : "dark";
    store("theme", dataset.theme);
  });
}
