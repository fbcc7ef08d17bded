// The panes beside a file. In a wide window they are open unless the reader has closed them.
// In a narrow one they start closed, and one at a time opens over the window's lower part.
import { h } from "./dom.js";
import { store, stored } from "./storage.js";

// The same as in panes.css.
const wide = matchMedia("(width >= 1100px)");

/** @typedef {ReturnType<typeof pane>} Pane */

/** @param {string} id */
const storageKey = (id) => `closed-${id}`;

/** @param {string} id */
const startsOpen = (id) => wide.matches && stored(storageKey(id)) !== "true";

/**
 * @param {string} id
 * @param {boolean} open
 */
function remember(id, open) {
  if (wide.matches) store(storageKey(id), String(!open));
}

/** Reports "open", so that the other pane can make room. */
const panes = new EventTarget();

/**
 * @param {string} id
 * @param {string} label
 * @param {() => unknown} load fills the pane. It is called when that is first seen, so a closed one costs nothing.
 * @param {AbortSignal} signal ends with the view
 */
export function pane(id, label, load, signal) {
  const element = h("aside", { id, class: "card pane", "aria-label": label });
  const toggle = h("button", { type: "button", class: `tool ${id}`, "aria-controls": id, "aria-label": label, title: `Show or hide the ${label.toLowerCase()}` });
  /** @type {Promise<unknown> | undefined} */
  let loaded;
  const loadIfOpen = () => (element.hidden ? undefined : (loaded ??= Promise.resolve(load())));

  /** @param {boolean} open */
  const place = (open) => {
    element.hidden = !open;
    toggle.ariaExpanded = String(open);
  };
  /** @param {boolean} open */
  const setOpen = (open) => {
    if (open && element.hidden) panes.dispatchEvent(new Event("open"));
    place(open);
    loadIfOpen();
  };
  const reset = () => setOpen(startsOpen(id));

  toggle.addEventListener("click", () => {
    setOpen(!!element.hidden);
    remember(id, !element.hidden);
  });
  const close = () => {
    toggle.click();
    toggle.focus();
  };
  panes.addEventListener("open", () => wide.matches || place(false), { signal });
  wide.addEventListener("change", reset, { signal });
  place(startsOpen(id));
  return { element, toggle, loadIfOpen, open: () => setOpen(true), close, reset };
}

/** How much of the window's bottom a pane covers. */
export const heightUnderPane = () => (wide.matches ? 0 : document.querySelector(".pane:not([hidden])")?.getBoundingClientRect().height ?? 0);

/**
 * What a pane shows: a title that stays in sight, and a body that scrolls.
 * @param {string} style
 * @param {HTMLElement} title
 * @param {() => void} close
 */
export function sheet(style, title, close) {
  const closer = h("button", { type: "button", class: "close", "aria-label": "Close", title: "Close" }, "×");
  closer.addEventListener("click", close);
  const body = h("div", { class: "body" });
  return { element: h("div", { class: `sheet ${style}` }, h("header", {}, title, closer), body), body };
}

/** @param {import("./dom.js").Child[]} text */
export const remark = (...text) => h("p", { class: "remark", role: "status" }, ...text);

/**
 * Scrolls a sheet's body to one of its elements, if that is out of sight. scrollIntoView would move the file too.
 * @param {Element | null | undefined} element
 */
export function reveal(element) {
  const body = element?.closest(".sheet > .body");
  if (!element || !body) return;
  const [inner, outer] = [element.getBoundingClientRect(), body.getBoundingClientRect()];
  if (inner.top < outer.top || inner.bottom > outer.bottom) body.scrollTop += inner.top - outer.top - outer.height / 3;
  if (inner.right > outer.right) body.scrollLeft += Math.min(inner.right - outer.right, inner.left - outer.left);
}
