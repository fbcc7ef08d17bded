// How many files match in all, and in each language, repository and ref.
import { call, Refusal } from "./api.js";
import { count } from "./dom.js";
import { gapsOf } from "./notices.js";

// Every search brings up to four counts, so each gets little time before it is estimated.
const timeoutMS = 500;
// A count that was refused as too much at once is tried again after the server's Retry-After, and given longer.
const retryAfterMS = 1000;
const retryTimeoutMS = 3000;

/**
 * `all` counts the query by repository. `repo` and `lang` are the filters' choices, so each leaves out the query's own choice of its kind.
 * `ref` has every branch and tag that the query selects, also those with no match.
 * @typedef {{all?: API.Count, repo?: API.Count, lang?: API.Count, ref?: API.Count}} Totals
 */

/**
 * Resolves to nothing if the count fails or lacks shards. The page then says only what its results show.
 * @param {{query: string, by: string, snapshot: string}} request
 * @param {AbortSignal} [signal]
 */
export async function countBy(request, signal) {
  /** @type {(timeout: number) => Promise<API.Count>} */
  const ask = async (timeout) => JSON.parse((await call("count", { method: "POST", json: { ...request, timeout_ms: timeout }, signal })).body);
  /** @param {unknown} error */
  const askAgain = async (error) => {
    if (!(error instanceof Refusal) || error.code !== "rate_limited") throw error;
    await new Promise((resolve) => setTimeout(resolve, retryAfterMS));
    return ask(retryTimeoutMS);
  };
  const counted = await ask(timeoutMS).catch(askAgain).catch(() => undefined);
  const usable = counted && gapsOf(counted).every((reason) => ["groups", "oversized_files"].includes(reason));
  return usable ? counted : undefined;
}

/**
 * @param {{all: string, byRef: string}} queries each is the query, or "" if that count isn't needed
 * @param {import("./query.js").Facets} facets
 * @param {string} snapshot that of the results
 * @param {AbortSignal} signal
 * @returns {Promise<Totals>}
 */
export async function fetchTotals(queries, facets, snapshot, signal) {
  /** @type {(query: string | undefined, by: string) => Promise<API.Count | undefined>} */
  const countIfAny = async (query, by) => {
    const counted = query ? await countBy({ query, by, snapshot }, signal) : undefined;
    return counted?.files || by === "ref" ? counted : undefined;
  };
  const [all, repo, lang, ref] = await Promise.all([
    countIfAny(queries.all, "repo"),
    countIfAny(facets.repo?.wider, "repo"),
    countIfAny(facets.lang?.wider || queries.all, "language"),
    countIfAny(queries.byRef, "ref"),
  ]);
  return { all, repo, lang, ref };
}

/**
 * Whether a count is surely below an earlier one.
 * @type {(now: API.Tally, before: API.Tally) => boolean}
 */
export const hasShrunk = (now, before) => (now.high ?? now.files) < (before.low ?? before.files);

/**
 * An estimate has two digits, since it is no better than that.
 * @param {API.Tally} tally
 */
export const tallyText = ({ files, high }) => (high === undefined ? files.toLocaleString("en") : `~${files.toLocaleString("en", { maximumSignificantDigits: 2 })}`);

/**
 * The heading's text, and the bounds of an estimate.
 * @param {API.Count} all
 * @param {[string, string]} unit what is counted, for one and for more
 */
export function headline(all, unit) {
  if (!all.exact) return { text: `About ${tallyText(all).slice(1)} ${unit[1]}`, bounds: `${all.low?.toLocaleString("en")} to ${all.high?.toLocaleString("en")} ${unit[1]}` };
  const over = all.partial_reasons.includes("groups") ? "over " : "";
  return { text: `${count(all.files, ...unit)} in ${over}${count(all.groups.length, "repository", "repositories")}`, bounds: "" };
}
