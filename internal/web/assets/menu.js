// A list of links that opens above the page, and narrows as the reader types.
import { h } from "./dom.js";

/**
 * The arrow keys move through the list, and Enter in the box follows its first link.
 * @param {string} id
 * @param {string} label
 * @param {{opened: () => unknown, typed: () => unknown}} update each fills the list, and may return a promise of that
 */
export function menu(id, label, update) {
  const input = h("input", { placeholder: label, "aria-label": label, autocomplete: "off", autocapitalize: "off", spellcheck: "false", enterkeyhint: "go" });
  const form = h("form", {}, input);
  const list = h("ul", {});
  const note = h("div", { class: "note", role: "status" });
  const panel = h("div", { id, class: "menu", popover: "", role: "dialog", "aria-label": label }, form, list, note);
  /** @type {unknown} */
  let updated;

  panel.addEventListener("beforetoggle", ({ newState }) => {
    if (newState !== "open") return;
    input.value = "";
    input.autofocus = true; // Any earlier, and the browser would also try it as the view loads.
    updated = update.opened();
  });
  panel.addEventListener("keydown", (event) => moveFocus(event, [input, ...list.querySelectorAll("a")]));
  input.addEventListener("input", () => (updated = Promise.all([updated, update.typed()])));
  form.addEventListener("submit", async (event) => {
    event.preventDefault();
    const typed = input.value;
    await updated; // Enter may come before the list does.
    if (panel.matches(":popover-open") && input.value === typed) list.querySelector("a")?.click();
  });
  return { panel, input, list, note };
}

/**
 * @param {KeyboardEvent} event
 * @param {HTMLElement[]} stops
 */
function moveFocus(event, stops) {
  event.stopPropagation(); // The page's own keys would act behind the list.
  const step = { ArrowDown: 1, ArrowUp: -1 }[event.key];
  if (!step) return;
  event.preventDefault();
  stops[stops.findIndex((stop) => stop === event.target) + step]?.focus();
}
