// Asks the server about the very text that is on the screen.
import { call, Refusal } from "./api.js";
import { placeQuery } from "./links.js";
import { notice, refusalNotice } from "./notices.js";

/**
 * A file that is shown. Unlike a link's, its blob id is whole.
 * @typedef {import("./links.js").Place} Source
 */

/**
 * Names the file at its snapshot. Once that has expired it names the newest, where the blob id lets only the same text through.
 * @param {Source} source
 */
export const sourceQuery = (source) => `${placeQuery({ ...source, commit: "" })}&or_latest=true`;

/**
 * @param {Source} source
 * @param {"outline" | "definitions"} endpoint
 * @param {Record<string, string>} params
 * @param {AbortSignal} signal
 */
export async function askAbout(source, endpoint, params, signal) {
  const { body } = await call(`${endpoint}?${sourceQuery(source)}&${new URLSearchParams(params)}`, { signal });
  return JSON.parse(body);
}

/**
 * Whether a snapshot has another commit of the file's repository than the one on the screen.
 * @param {Source} source
 * @param {string} snapshot "" for the newest
 * @param {AbortSignal} signal
 */
export async function hasNewerCommit(source, snapshot, signal) {
  if (snapshot === source.snapshot) return false;
  const name = source.repo.split("/").map(encodeURIComponent).join("/");
  /** @type {API.Repo} */
  const repo = JSON.parse((await call(`repos/${name}?${new URLSearchParams({ snapshot })}`, { signal })).body);
  return repo.indexed_commit !== source.commit;
}

/**
 * @param {unknown} error from askAbout
 * @param {() => unknown} retry
 */
export function failureNotice(error, retry) {
  const code = error instanceof Refusal && error.code;
  if (code === "too_large") return notice("info", "This file is too large to follow", "Search for a name with symbol: or uses:.");
  return refusalNotice(error, code === "snapshot_expired" ? { title: "This file has changed", serversHint: true } : { retry });
}
