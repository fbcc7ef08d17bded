// The file view and the folder view.
import { call, Refusal } from "./api.js";
import { count, h, hostLink } from "./dom.js";
import { fileLines } from "./lines.js";
import { fileURL, hostURL, parsePlace, placeQuery, readable, searchURL, toBytes, treeURL } from "./links.js";
import { notice, refusalNotice } from "./notices.js";
import { qualifier } from "./query.js";

/** @typedef {import("./links.js").Place} Place */

/**
 * Reads a place at its snapshot, or as it is now if that has expired.
 * @param {string} endpoint
 * @param {Place} place
 * @param {AbortSignal} signal
 * @returns {Promise<{headers: Headers, body: string, snapshot?: string}>}
 */
async function read(endpoint, place, signal) {
  try {
    return { ...(await call(`${endpoint}?${placeQuery({ ...place, commit: "" })}`, { signal })), snapshot: place.snapshot };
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
 * @param {(HTMLElement | undefined)[]} controls
 */
function heading(asked, place, ...controls) {
  const parts = place.bytes ? place.bytes.split("/") : [];
  const crumbs = [place.repo, ...parts.map(readable)].flatMap((name, i) =>
    i === parts.length ? [h("b", {}, name)] : [h("a", { href: treeURL({ ...place, bytes: parts.slice(0, i).join("/") }) }, name), h("i", {}, "/")]);
  return [
    h("div", { class: "bar" }, h("h1", { class: "crumbs" }, ...crumbs), ...controls, !!place.commit && h("span", { class: "tag commit", title: `Commit ${place.commit}` }, short(place.commit))),
    !!asked.commit && !!place.commit && asked.commit !== place.commit &&
      notice("info", "This is a newer commit than the link's", `Commit ${short(asked.commit)} is no longer indexed, so lines may have moved.`),
  ];
}

/** @type {import("./main.js").View} */
export async function treeView({ params, signal }) {
  const asked = parsePlace(params);
  const { body, snapshot } = await read("tree", asked, signal);
  /** @type {API.Tree} */
  const tree = JSON.parse(body);
  const place = { ...asked, snapshot, commit: tree.commit };
  const rows = tree.entries.toSorted((a, b) => b.type.localeCompare(a.type)).map(({ name, name_base64, type }) => {
    const child = { ...place, bytes: (place.bytes && `${place.bytes}/`) + toBytes(name, name_base64) };
    return h("li", {}, h("a", { class: `stop ${type}`, href: type === "folder" ? treeURL(child) : fileURL(child) }, name));
  });
  const everything = [qualifier("repo", place.repo), place.bytes && qualifier("path", `${readable(place.bytes)}/`)].join(" ").trim();
  const content = h("div", { class: "browse" }, ...heading(asked, place),
    tree.truncated && notice("info", `Only the first ${count(rows.length, "entry", "entries")} are listed`, h("a", { href: searchURL(everything) }, "Search this folder"), " to find the others."),
    rows.length > 0 ? h("ul", { class: "card tree" }, ...rows) : h("p", { class: "empty" }, "There are no files here."));
  return { title: `${place.repo}/${readable(place.bytes)}`, content, query: `${qualifier("repo", place.repo)} ` };
}

/** @type {import("./main.js").View} */
export async function fileView({ params, signal }) {
  const asked = parsePlace(params);
  const name = readable(asked.bytes).replace(/^.*\//s, "");
  const title = `${name} · ${asked.repo}`;
  const answer = await read("file", asked, signal).catch((/** @type {unknown} */ error) => ({ error }));
  if ("error" in answer) return { title, content: h("div", { class: "browse" }, ...heading(asked, asked), refusalNotice(answer.error)), failed: true };

  const { headers, body, snapshot } = answer;
  const place = { ...asked, snapshot, commit: decodeURIComponent(headers.get("Spur-Commit") ?? "") };
  const lineOnHost = (/** @type {number} */ line) => hostURL(headers.get("Spur-Web-Url") ?? "", place, line);
  const onHost = hostLink(lineOnHost(0));
  if (body === "") {
    const nothing = notice("info", "This is an empty file or a symbolic link", "Spur finds a link by its path, and doesn't keep what it points to.");
    return { title, content: h("div", { class: "browse" }, ...heading(asked, place, onHost), nothing) };
  }
  const lines = body.split("\n");
  if (lines.at(-1) === "") lines.pop();
  const rawURL = `/api/v1/file?${placeQuery({ ...place, commit: "" })}`;
  const { element, chooser, followHash } = fileLines(lines, name.replace(/^.*\./s, ""), rawURL, (line) => onHost?.setAttribute("href", lineOnHost(line)));
  const content = h("div", { class: "browse" }, ...heading(asked, place, chooser, onHost),
    h("article", { class: "card file" }, h("header", {}, h("span", { class: "language" }, count(lines.length, "line")),
      headers.get("Spur-Lossy") === "true" && h("span", { class: "tag" }, "not UTF-8"),
      h("a", { href: rawURL, target: "_blank" }, "Raw")), element));
  return { title, content, followHash };
}
