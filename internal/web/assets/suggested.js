// The results of a sure suggestion, which stand apart from those of the query as it was typed.
import { search } from "./api.js";
import { h } from "./dom.js";
import { exporter } from "./export.js";
import { retryView, suggestionURL } from "./links.js";
import { coverageNotices } from "./notices.js";
import { resultCard } from "./result.js";

// Enough to hold the file that was meant, and few enough to leave the query's own results near.
const limit = 3;

/**
 * Resolves to nothing if there is no sure suggestion, or if it fails, or it and its fallback find nothing. The hint then offers it as a link.
 * @param {API.SearchRequest} asked
 * @param {API.SearchResponse} first the answer to that
 * @param {import("./session.js").Session} session
 * @param {AbortSignal} signal
 */
export async function suggestedResults(asked, first, session, signal) {
  if (!first.suggestion_sure) return undefined;
  /** @type {HTMLElement | undefined} The tests and documents that quote a message, in case its source isn't found. */
  let quoted;
  for (const query of [first.suggestion, first.suggestion_fallback]) {
    if (!query) break;
    const request = { ...asked, query, limit };
    const page = await search(request, signal).catch(() => undefined);
    if (!page) break;
    if (!page.results.length) continue;
    const box = suggestedBox(request, page, first.hint, session);
    if (!page.lacks_source) return box;
    quoted ??= box;
  }
  return quoted;
}

/**
 * @param {API.SearchRequest} request
 * @param {API.SearchResponse} page the answer to that
 * @param {string | undefined} hint
 * @param {import("./session.js").Session} session
 */
function suggestedBox(request, page, hint, session) {
  const suggestion = request.query;
  const exporting = exporter(suggestion, page.snapshot, session);
  const origin = { request, snapshot: page.snapshot, webURLs: page.web_urls, exporting };
  const href = suggestionURL(suggestion);
  return h("section", { class: "suggested", "aria-label": "Results of the suggested query" },
    h("h2", {}, "Results for the suggested query ", h("a", { href }, h("code", {}, suggestion))),
    !!hint && h("p", {}, hint),
    exporting.report,
    ...coverageNotices({ ...page, hint: undefined, suggestion: undefined }, "search", retryView),
    h("div", { class: "list" }, ...page.results.map((result) => resultCard(result, origin))),
    !!page.cursor && h("a", { class: "all", href }, "All of its results"));
}
