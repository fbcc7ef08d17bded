// Builds elements. A string only ever becomes a text node or an attribute's value.

/** @typedef {Node | string | false | null | undefined} Child */

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Record<string, string>} attributes
 * @param {Child[]} children
 */
export function h(tag, attributes, ...children) {
  const element = document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  fill(element, ...children);
  return element;
}

// Characters that reorder the text around them, and could make code or a path look like another.
const reordering = /[\u202A-\u202E\u2066-\u2069]/g;

/**
 * A text as the page shows it.
 * @param {string} text
 */
export const asShown = (text) => text.replace(reordering, (c) => `‹U+${c.charCodeAt(0).toString(16).toUpperCase()}›`);

/**
 * Replaces an element's children.
 * @param {Element} element
 * @param {Child[]} children
 */
export function fill(element, ...children) {
  element.replaceChildren();
  for (const child of children) {
    if (typeof child === "string") element.append(asShown(child));
    else if (child) element.append(child);
  }
}

/**
 * A button that ignores clicks while its action runs. It isn't disabled, which would drop the focus.
 * It also ignores the second click of a double click, which may come after the action, or reach a button that has taken the first one's place.
 * @param {string} label
 * @param {string} style
 * @param {(button: HTMLButtonElement) => unknown} action
 */
export function button(label, style, action) {
  const element = h("button", { type: "button", class: style }, label);
  element.addEventListener("click", async ({ detail: clicks }) => {
    if (element.ariaBusy || clicks > 1) return;
    element.ariaBusy = "true";
    try {
      await action(element);
    } finally {
      element.ariaBusy = null;
    }
  });
  return element;
}

/**
 * A button like that for a form, which Enter in a field presses too. Its action runs only if the fields are valid.
 * @param {string} label
 * @param {string} style
 * @param {() => unknown} action
 */
export function submitButton(label, style, action) {
  const element = button(label, style, ({ form }) => form?.reportValidity() && action());
  element.type = "submit";
  element.addEventListener("click", (event) => event.preventDefault());
  return element;
}

/** @param {string} id of an element in index.html */
export const byId = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/**
 * @param {number} n
 * @param {string} one
 */
export const count = (n, one, many = `${one}s`) => `${n.toLocaleString("en")} ${n === 1 ? one : many}`;

/** @param {number} seconds */
export function duration(seconds) {
  if (seconds < 120) return `${Math.round(seconds)} s`;
  if (seconds < 2 * 3600) return `${Math.round(seconds / 60)} min`;
  return seconds < 2 * 86400 ? `${Math.round(seconds / 3600)} h` : `${Math.round(seconds / 86400)} days`;
}

/** @param {number} ms */
export const milliseconds = (ms) => `${ms < 10 ? ms.toFixed(1) : Math.round(ms).toLocaleString("en")} ms`;

/** @param {number} bytes */
export function size(bytes) {
  const power = Math.min(Math.floor(Math.log10(Math.max(bytes, 1)) / 3), 4);
  return `${(bytes / 1000 ** power).toFixed(power > 0 ? 1 : 0)} ${["B", "kB", "MB", "GB", "TB"][power]}`;
}

/**
 * A link to the code host, named by its host name so that the reader knows where it leads.
 * @param {string} href
 */
export function hostLink(href) {
  if (!URL.canParse(href)) return undefined;
  return h("a", { class: "host", href, target: "_blank", rel: "noreferrer", title: "Open on the code host" }, `${new URL(href).hostname} ↗`);
}

/**
 * @param {string[]} columns
 * @param {Child[][]} rows
 */
export function tableOf(columns, rows) {
  const head = h("thead", {}, h("tr", {}, ...columns.map((column) => h("th", {}, column))));
  const body = h("tbody", {}, ...rows.map((cells) => h("tr", {}, ...cells.map((cell) => h("td", {}, cell)))));
  return h("table", {}, head, body);
}
