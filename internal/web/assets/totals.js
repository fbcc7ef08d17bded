// How many files match in all, and in each language and repository.
import { call } from "./api.js";
import { count } from "./dom.js";
import { gapsOf } from "./notices.js";

// Each search of the page pays for two counts, so they settle early for an estimate.
const timeoutMS = 500;

/**
 * @typedef {object} Totals
 * @property {API.Count} repo
 * @property {API.Count} lang
 */

/**
 * Resolves to nothing if a count fails or lacks shards. The page then says only what its results show.
 * @param {string} query
 * @param {AbortSignal} signal
 * @returns {Promise<Totals | undefined>}
 */
export async function fetchTotals(query, signal) {
  /** @type {(by: string) => Promise<API.Count>} */
  const countBy = async (by) => JSON.parse((await call("count", { method: "POST", json: { query, by, timeout_ms: timeoutMS }, signal })).body);
  try {
    const [repo, lang] = await Promise.all([countBy("repo"), countBy("language")]);
    const usable = (/** @type {API.Count} */ counted) => counted.files > 0 && gapsOf(counted).every((reason) => reason === "groups");
    return usable(repo) && usable(lang) ? { repo, lang } : undefined;
  } catch {
    return undefined;
  }
}

/**
 * An estimate has two digits, since it is no better than that.
 * @param {API.Tally} tally
 */
export const tallyText = ({ files, high }) => (high === undefined ? files.toLocaleString("en") : `~${files.toLocaleString("en", { maximumSignificantDigits: 2 })}`);

/**
 * The heading's text, and the bounds of an estimate.
 * @param {Totals} totals
 */
export function headline({ repo }) {
  if (!repo.exact) return { text: `About ${tallyText(repo).slice(1)} files`, bounds: `${repo.low?.toLocaleString("en")} to ${repo.high?.toLocaleString("en")}` };
  const over = repo.partial_reasons.includes("groups") ? "over " : "";
  return { text: `${count(repo.files, "file")} in ${over}${count(repo.groups.length, "repository", "repositories")}`, bounds: "" };
}
