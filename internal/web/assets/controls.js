// The header's search box and theme button, and the keyboard.
import { byId } from "./dom.js";
import { navigate, searchURL } from "./links.js";
import { hasTerm, withoutTerm } from "./terms.js";

export const queryBox = /** @type {HTMLInputElement} */ (byId("q"));

/** @param {string} query */
export function setQuery(query) {
  queryBox.value = query;
  showCase();
}

function showCase() {
  byId("case").ariaPressed = String(hasTerm(queryBox.value, "case:yes"));
}

export function startControls() {
  byId("search").addEventListener("submit", (event) => {
    event.preventDefault();
    navigate(searchURL(queryBox.value.trim()));
  });
  queryBox.addEventListener("input", showCase);
  byId("case").addEventListener("click", () => {
    const rest = withoutTerm(queryBox.value, "case:yes");
    setQuery(hasTerm(queryBox.value, "case:yes") ? rest : `${rest} case:yes `.trimStart());
    if (rest) navigate(searchURL(queryBox.value.trim()));
    else queryBox.focus();
  });
  for (const example of byId("help").querySelectorAll("a")) example.href = searchURL(example.text);
  addEventListener("keydown", onKey);
  startTheme();
}

/** @param {KeyboardEvent} event */
function onKey(event) {
  if (event.ctrlKey || event.metaKey || event.altKey || event.isComposing) return;
  if (event.target === queryBox && event.key === "ArrowDown") step(1);
  else if (event.target instanceof HTMLInputElement) {
    if (event.key === "Escape") event.target.blur();
    return;
  } else if (event.key === "/") selectQuery();
  else if (event.key === "?") byId("help").togglePopover();
  else if (event.key === "j") step(1);
  else if (event.key === "k") step(-1);
  else return;
  event.preventDefault();
}

function selectQuery() {
  queryBox.focus();
  queryBox.select();
}

/**
 * Moves the focus to the next or the previous result, or entry of a folder.
 * @param {1 | -1} by
 */
function step(by) {
  const stops = /** @type {HTMLElement[]} */ ([...document.querySelectorAll(".stop")]);
  const next = stops[Math.max(stops.findIndex((stop) => stop === document.activeElement) + by, 0)];
  next?.focus({ preventScroll: true });
  (next?.closest("article") ?? next)?.scrollIntoView({ block: "nearest" });
}

/** The system's theme holds until the user picks the other. */
function startTheme() {
  const { dataset } = document.documentElement;
  try {
    dataset.theme = localStorage.getItem("theme") ?? "";
  } catch {
    // The browser is set to refuse storage, so a choice lasts only for this visit.
  }
  byId("theme").addEventListener("click", () => {
    const dark = dataset.theme ? dataset.theme === "dark" : matchMedia("(prefers-color-scheme: dark)").matches;
    dataset.theme = dark ? "light" : "dark";
    localStorage.setItem("theme", dataset.theme);
  });
}
