// One search result: a file's content, and the places that hold it.
import { search } from "./api.js";
import { codeBlock } from "./code.js";
import { button, count, h } from "./dom.js";
import { fileURL, toBytes, treeURL } from "./links.js";
import { refusalNotice } from "./notices.js";
import { qualifier, withFilter } from "./terms.js";

// A result starts with this many lines, so that several files fit on a screen.
const firstLines = 3;
// The most that a click asks for. Beyond them there are the file view and export.
const mostLines = 500;
const mostLocations = 500;

/**
 * The request and the snapshot that a result came from.
 * @typedef {{request: API.SearchRequest, snapshot: string}} Origin
 */

/**
 * @param {API.Result} result
 * @param {Origin} origin
 */
export function resultCard(result, origin) {
  const [first] = result.locations;
  const place = placeOf(first, origin);
  const linkTo = (/** @type {number} */ line) => `${fileURL(place)}#L${line}`;
  const title = pathLink(first, result.lines.length > 0 ? linkTo(result.lines[0].number) : fileURL(place));
  title.classList.add("stop");
  const header = h("header", {},
    h("h2", {}, h("a", { class: "repo", href: treeURL({ ...place, bytes: "" }) }, first.repo), title),
    result.lossy && h("span", { class: "tag", title: "Invalid bytes are shown as \uFFFD" }, "not UTF-8"),
    result.lines.length === 0 && h("span", { class: "tag" }, "no matching lines"),
    h("span", { class: "language" }, result.language));
  return h("article", { class: "card result" }, header, ...linesOf(result, origin, linkTo, firstLines), alsoIn(result, origin));
}

/**
 * @param {API.Location} location
 * @param {Origin} origin
 */
function placeOf({ repo, path, path_base64, commit }, { snapshot }) {
  return { repo, bytes: toBytes(path, path_base64), commit, snapshot };
}

/**
 * @param {API.Location} location
 * @param {string} href
 */
function pathLink({ path }, href) {
  const name = path.lastIndexOf("/") + 1;
  return h("a", { class: "path", href }, path.slice(0, name), h("b", {}, path.slice(name)));
}

/**
 * The first matching lines, and a way to the rest.
 * @param {API.Result} result
 * @param {Origin} origin
 * @param {(line: number) => string} linkTo
 * @param {number} shown
 * @returns {HTMLElement[]}
 */
function linesOf(result, origin, linkTo, shown) {
  const code = codeBlock(rowsOf(result.lines, shown), result.language, linkTo);
  const hidden = result.lines.length - shown;
  if (hidden <= 0 && !result.more_lines) return [code];
  if (shown === mostLines) return [code, h("a", { class: "more", href: linkTo(result.lines[result.lines.length - 1].number) }, "Open the file for the rest")];

  const label = result.more_lines ? "Show more matching lines" : `Show ${count(hidden, "more matching line")}`;
  return [code, button(label, "more", async (more) => {
    try {
      const whole = result.more_lines ? await withMoreLines(result, origin) : result;
      code.remove();
      more.replaceWith(...linesOf(whole, origin, linkTo, mostLines));
    } catch (error) {
      more.replaceWith(refusalNotice(error));
    }
  })];
}

/**
 * Searches again, in just this file. If it has changed since, the result stays as it was.
 * @param {API.Result} result
 * @param {Origin} origin
 */
async function withMoreLines(result, { request }) {
  const [{ repo, path }] = result.locations;
  const exactPath = path.replace(/[^\w-]/gu, (c) => `\\x{${c.codePointAt(0)?.toString(16)}}`);
  const query = withFilter(withFilter(request.query, qualifier("repo", repo)), `path:/^${exactPath}$/`);
  const page = await search({ ...request, query, cursor: "", max_lines: mostLines });
  return page.results.find(({ blob }) => blob === result.blob) ?? result;
}

/**
 * The first lines with their context, each row once, though contexts overlap.
 * @param {API.Line[]} lines
 * @param {number} shown
 */
function rowsOf(lines, shown) {
  const matching = new Map(lines.map(({ number, text, ranges, offset }) => [number, { number, text, ranges, cut: offset > 0 }]));
  /** @type {Map<number, import("./code.js").Row>} */
  const rows = new Map();
  for (const { number, text, before = [], after = [] } of lines.slice(0, shown)) {
    [...before, text, ...after].forEach((text, i) => {
      const at = number - before.length + i;
      rows.set(at, matching.get(at) ?? { number: at, text });
    });
  }
  return [...rows.values()];
}

/**
 * The other places with identical content, folded away.
 * @param {API.Result} result
 * @param {Origin} origin
 * @returns {HTMLDetailsElement | undefined}
 */
function alsoIn({ blob, locations, more_locations: more }, origin) {
  const others = locations.slice(1);
  if (others.length === 0) return undefined;
  const number = more ? `more than ${others.length} other places` : count(others.length, "other place");
  const details = h("details", { class: "also" },
    h("summary", {}, `Also in ${number}`, h("span", {}, [...new Set(others.map(({ repo }) => repo))].slice(0, 3).join(", "))),
    h("ul", {}, ...others.map((other) => h("li", {}, h("span", { class: "repo" }, other.repo), pathLink(other, fileURL(placeOf(other, origin)))))));
  if (more && locations.length >= mostLocations) details.append(h("p", { class: "more" }, "Export lists every place."));
  else if (more) {
    details.append(button("Show more places", "more", async (clicked) => {
      try {
        const page = await search({ ...origin.request, max_lines: 1, context: 0, max_locations: mostLocations });
        const found = page.results.find((result) => result.blob === blob);
        const longer = found && alsoIn(found, { ...origin, snapshot: page.snapshot });
        if (longer) details.replaceWith(Object.assign(longer, { open: true }));
        else clicked.replaceWith(h("p", { class: "more" }, "The results have changed. Search again to see every place."));
      } catch (error) {
        clicked.replaceWith(refusalNotice(error));
      }
    }));
  }
  return details;
}
