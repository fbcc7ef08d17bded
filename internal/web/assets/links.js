// The page's own URLs. A path need not be UTF-8, so it is held as bytes, one to a character.

/**
 * A file or a folder. A link keeps the snapshot and the commit that it was found at, and the start of a file's blob id.
 * @typedef {{repo: string, bytes: string, snapshot?: string, commit?: string, blob?: string}} Place
 */

/**
 * Enough of a blob id to tell whether a file has changed.
 * @param {string} blob
 */
export const shortBlob = (blob) => blob.slice(0, 10);

/**
 * @param {string} readable
 * @param {string | null} [base64] the exact bytes, where they aren't UTF-8
 */
export function toBytes(readable, base64) {
  return base64 ? atob(base64) : Array.from(new TextEncoder().encode(readable), (byte) => String.fromCharCode(byte)).join("");
}

/** @param {string} bytes */
export function readable(bytes) {
  return new TextDecoder("utf-8", { ignoreBOM: true }).decode(Uint8Array.from(bytes, (c) => c.charCodeAt(0)));
}

/**
 * The folders that hold a path, from the outermost, each with its last slash.
 * @param {string} path
 */
export const foldersAbove = (path) => [...path.matchAll(/\//g)].map(({ index }) => path.slice(0, index + 1));

/**
 * The query string that names a place, both to the API and in the page's URLs.
 * @param {Place} place
 */
export function placeQuery({ repo, bytes, snapshot, commit, blob }) {
  const path = readable(bytes);
  const params = new URLSearchParams({ repo, ...(toBytes(path) === bytes ? { path } : { path_base64: btoa(bytes) }) });
  if (commit) params.set("commit", commit);
  if (blob) params.set("blob", blob);
  if (snapshot) params.set("snapshot", snapshot);
  return params.toString().replaceAll("%2F", "/");
}

/**
 * @param {URLSearchParams} params
 * @returns {Place}
 */
export function parsePlace(params) {
  const bytes = toBytes(params.get("path") ?? "", params.get("path_base64"));
  return { repo: params.get("repo") ?? "", bytes, snapshot: params.get("snapshot") ?? "", commit: params.get("commit") ?? "", blob: params.get("blob") ?? "" };
}

/**
 * @param {API.Location} location
 * @param {string} snapshot
 * @returns {Place}
 */
export function placeOf({ repo, path, path_base64, commit }, snapshot, blob = "") {
  return { repo, bytes: toBytes(path, path_base64), commit, snapshot, blob: shortBlob(blob) };
}

/**
 * The fragment of a link to a matching line. If that is too long to show whole, it also names the match's columns.
 * @param {API.Line} line
 */
export function matchFragment({ number, offset, ranges: [range] }) {
  if (offset === 0 || !range) return `#L${number}`;
  return `#L${number}C${offset + range[0] + 1}-L${number}C${offset + range[1] + 1}`;
}

/** @param {Place} place */
export const fileURL = (place) => `/file?${placeQuery(place)}`;

/** @param {Place} place */
export const treeURL = (place) => `/tree?${placeQuery({ ...place, blob: "" })}`;

/** @param {string} bytes */
const escapeBytes = (bytes) => bytes.replace(/[^\w./~-]/g, (byte) => `%${byte.charCodeAt(0).toString(16).toUpperCase().padStart(2, "0")}`);

// The end of a pattern that a link to a whole file leaves out.
const linePart = /(#|&[^&#]*\{line\}).*/;

// How each host goes on from a range's first line to its last, by the fragment of its pattern.
const rangeJoints = new Map([["L{line}", "-L"], ["lines-{line}", ":"], ["{line}", "-"]]);

/**
 * The link to lines on the code host, or with a line of 0 to the file. It is "" if there is no pattern.
 * @param {string | undefined} pattern a repository's web_url
 * @param {Place} place
 * @param {number} line
 * @param {(pattern: string) => string} [toOtherView] gives the pattern of another of the host's views of the file
 */
export function hostURL(pattern, { commit = "", bytes }, line, last = line, toOtherView = (same) => same) {
  if (!pattern || !/^https?:/i.test(pattern)) return "";
  const [page, fragment] = [pattern.replace(linePart, ""), pattern.split("#")[1]];
  const joint = page.includes("/-/blob/") ? "-" : rangeJoints.get(fragment); // GitLab writes #L1-2.
  const lines = last > line && joint ? `${line}${joint}${last}` : `${line}`;
  return toOtherView(line ? pattern : page).replace("&lineEnd={line}", `&lineEnd=${last}`) // Azure DevOps names both ends.
    .replaceAll("{commit}", escapeBytes(toBytes(commit))).replaceAll("{path}", escapeBytes(bytes)).replaceAll("{line}", lines);
}

/**
 * @param {string} query
 * @param {import("./query.js").Edit} [edit] made when the link is followed
 */
export const searchURL = (query, edit) => `/?${new URLSearchParams({ q: query, ...edit })}`;

/**
 * The link to a suggested query. It keeps the query that is shown now, so that the next view can lead back to it.
 * @param {string} suggestion
 */
export function suggestionURL(suggestion) {
  const from = new URLSearchParams(location.search).get("q");
  return from ? `${searchURL(suggestion)}&${new URLSearchParams({ from })}` : searchURL(suggestion);
}

/**
 * Gives the view that is shown another URL.
 * @param {string} url
 */
export function renameView(url) {
  dispatchEvent(new CustomEvent("spur:rename", { detail: url }));
}

/**
 * Goes to one of the page's URLs, or to a fragment of this one, without loading the page again.
 * @param {string} url
 */
export function navigate(url) {
  dispatchEvent(new CustomEvent("spur:navigate", { detail: url }));
}

/**
 * With a modifier key, a click on a link is the browser's to handle.
 * @param {MouseEvent} event
 */
export const isPlainClick = ({ ctrlKey, metaKey, shiftKey, altKey }) => !(ctrlKey || metaKey || shiftKey || altKey);

/** Loads the current view again, at the reader's position. */
export function retryView() {
  dispatchEvent(new Event("spur:retry"));
}
