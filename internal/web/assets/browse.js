// The file view and the folder view.
import { call, Refusal } from "./api.js";
import { codeBlock } from "./code.js";
import { count, fill, h } from "./dom.js";
import { fileURL, parsePlace, placeQuery, readable, toBytes, treeURL } from "./links.js";
import { notice, refusalNotice } from "./notices.js";
import { qualifier } from "./terms.js";

/** @typedef {import("./links.js").Place} Place */

// A file may hold 100 MiB, which no browser lays out. These bound what is shown at once.
const pageLines = 5000;
const maxLineLength = 5000;

/**
 * Reads a place at its snapshot, or as it is now if that has expired.
 * @param {string} endpoint
 * @param {Place} place
 * @param {AbortSignal} signal
 * @returns {Promise<{response: Response, snapshot?: string}>}
 */
async function read(endpoint, place, signal) {
  try {
    return { response: await call(`${endpoint}?${placeQuery({ ...place, commit: "" })}`, { signal }), snapshot: place.snapshot };
  } catch (error) {
    if (!place.snapshot || !(error instanceof Refusal) || error.code !== "snapshot_expired") throw error;
    return read(endpoint, { ...place, snapshot: "" }, signal);
  }
}

const short = (/** @type {string} */ commit) => (/^[0-9a-f]{40,}$/.test(commit) ? commit.slice(0, 8) : commit);

/**
 * The breadcrumbs, the commit, and a notice if that isn't the commit that the link named.
 * @param {Place} asked
 * @param {Place} place
 */
function heading(asked, place) {
  const parts = place.bytes ? place.bytes.split("/") : [];
  const crumbs = [place.repo, ...parts.map(readable)].flatMap((name, i) =>
    i === parts.length ? [h("b", {}, name)] : [h("a", { href: treeURL({ ...place, bytes: parts.slice(0, i).join("/") }) }, name), h("i", {}, "/")]);
  return [
    h("div", { class: "bar" }, h("h1", { class: "crumbs" }, ...crumbs), !!place.commit && h("span", { class: "tag commit", title: `Commit ${place.commit}` }, short(place.commit))),
    !!asked.commit && !!place.commit && asked.commit !== place.commit &&
      notice("info", "This is a newer commit than the link's", `Commit ${short(asked.commit)} is no longer indexed, so lines may have moved.`),
  ];
}

/** @type {import("./main.js").View} */
export async function treeView({ params, signal }) {
  const asked = parsePlace(params);
  const { response, snapshot } = await read("tree", asked, signal);
  /** @type {API.Tree} */
  const tree = await response.json();
  const place = { ...asked, snapshot, commit: tree.commit };
  const rows = tree.entries.toSorted((a, b) => b.type.localeCompare(a.type)).map(({ name, name_base64, type }) => {
    const child = { ...place, bytes: (place.bytes && `${place.bytes}/`) + toBytes(name, name_base64) };
    return h("li", {}, h("a", { class: `stop ${type}`, href: type === "folder" ? treeURL(child) : fileURL(child) }, name));
  });
  const content = h("div", { class: "browse" }, ...heading(asked, place),
    tree.truncated && notice("info", `Only the first ${count(rows.length, "entry", "entries")} are listed`, "Search with path: to find the others."),
    rows.length > 0 ? h("ul", { class: "card tree" }, ...rows) : h("p", { class: "empty" }, "There are no files here."));
  return { title: `${place.repo}/${readable(place.bytes)}`, content, query: `${qualifier("repo", place.repo)} ` };
}

/** @type {import("./main.js").View} */
export async function fileView({ params, signal }) {
  const asked = parsePlace(params);
  const name = readable(asked.bytes).replace(/^.*\//s, "");
  const title = `${name} · ${asked.repo}`;
  const answer = await read("file", asked, signal).catch((/** @type {unknown} */ error) => ({ error }));
  if ("error" in answer) return { title, content: h("div", { class: "browse" }, ...heading(asked, asked), refusalNotice(answer.error)) };

  const { response, snapshot } = answer;
  const place = { ...asked, snapshot, commit: decodeURIComponent(response.headers.get("Spur-Commit") ?? "") };
  const lines = (await response.text()).split("\n");
  if (lines.at(-1) === "") lines.pop();
  const body = h("div", {});
  const content = h("div", { class: "browse" }, ...heading(asked, place),
    h("article", { class: "card file" }, h("header", {}, h("span", { class: "language" }, count(lines.length, "line")),
      response.headers.get("Spur-Lossy") === "true" && h("span", { class: "tag" }, "not UTF-8"),
      h("a", { href: response.url, target: "_blank" }, "Raw")), body));
  return { title, content, followHash: lineFollower(body, lines, name.replace(/^.*\./s, "")) };
}

/** The lines that the URL names, as in #L12 or #L12-L20. They are 0 if it names none. */
function selection() {
  const [, from = "0", to = from] = /^#L(\d+)(?:-L(\d+))?$/.exec(location.hash) ?? [];
  return [Number(from), Number(to)].sort((a, b) => a - b);
}

/**
 * Returns a function that shows the selected lines, and the page of the file that holds them.
 * @param {HTMLElement} body
 * @param {string[]} lines
 * @param {string} extension
 */
function lineFollower(body, lines, extension) {
  body.addEventListener("click", (event) => {
    const [from] = selection();
    const line = event.target instanceof HTMLAnchorElement && event.target.parentElement?.dataset.line;
    if (!line) return;
    event.preventDefault();
    // Choosing lines adds nothing to the history, so Back still leads to the results.
    history.replaceState(history.state, "", event.shiftKey && from ? `#L${from}-L${line}` : `#L${line}`);
    highlight(body);
  });
  let shown = -1;
  return () => {
    const start = Math.max(Math.floor((Math.min(selection()[0], lines.length) - 1) / pageLines), 0) * pageLines;
    if (start !== shown) fill(body, ...filePage(lines, start, extension));
    shown = start;
    highlight(body)?.scrollIntoView({ block: "center" });
  };
}

/**
 * @param {string[]} lines
 * @param {number} start
 * @param {string} extension
 */
function filePage(lines, start, extension) {
  const end = start + pageLines;
  const rows = lines.slice(start, end).map((text, i) => ({
    number: start + i + 1,
    text: text.length > maxLineLength ? `${text.slice(0, maxLineLength)} … (${count(text.length - maxLineLength, "more character")} in Raw)` : text,
  }));
  return [
    start > 0 && h("a", { class: "more", href: `#L${start}` }, "Earlier lines"),
    codeBlock(rows, extension, (line) => `#L${line}`),
    end < lines.length && h("a", { class: "more", href: `#L${end + 1}` }, "Later lines"),
  ];
}

/**
 * Marks the selected lines, and returns the first.
 * @param {HTMLElement} body
 */
function highlight(body) {
  const [from, to] = selection();
  for (const row of body.querySelectorAll(".line")) {
    const line = Number(row.getAttribute("data-line"));
    row.classList.toggle("selected", from <= line && line <= to);
  }
  return body.querySelector(".selected");
}
