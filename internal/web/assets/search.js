// The first page, and the results of a search.
import { Refusal, search } from "./api.js";
import { setQuery } from "./controls.js";
import { button, byId, count, fill, h, milliseconds } from "./dom.js";
import { exporter } from "./export.js";
import { filterPanel } from "./filters.js";
import { retryView, searchURL } from "./links.js";
import { coverageNotices, gapsOf, refusalNotice, signInLink } from "./notices.js";
import { editOf, editQuery } from "./query.js";
import { resultCard } from "./result.js";
import { fetchTotals, headline } from "./totals.js";

/** @typedef {import("./session.js").Session} Session */

/** @type {import("./main.js").View} */
export async function searchView({ params, session, signal, position }) {
  const query = await queryOf(params, signal);
  if (!query) return { title: "", content: h("div", { class: "home" }, ...[...byId("help").children].map((help) => help.cloneNode(true))) };

  // A person would rather wait a little than be told that shards are missing.
  const request = { query, limit: 30, max_lines: 10, max_locations: 10, context: 1, timeout_ms: 3000 };
  const [answer, described] = await Promise.allSettled([search(request, signal), editQuery(query, {}, signal)]);
  // A search is worth showing without its chips.
  const filters = filterPanel(query, described.status === "fulfilled" ? described.value.filters : []);
  const exporting = exporter(query, session);
  const layout = (/** @type {HTMLElement[]} */ ...parts) => h("div", { class: "search" }, filters.element, h("section", { "aria-label": "Results" }, ...parts));

  if (answer.status === "rejected") {
    const refusal = refusalNotice(answer.reason);
    if (answer.reason instanceof Refusal && answer.reason.code === "too_broad") refusal.append(exporting.link("Export all", "link"));
    return { title: "", content: layout(refusal, exporting.report), failed: true };
  }
  const list = resultList(request, answer.value, { session, filters, exporting });
  // The results are shown without waiting for the totals.
  if (needsCount(answer.value)) fetchTotals(query, signal).then(list.showTotals);
  await list.loadAtLeast(position?.results ?? 0, signal);
  return { title: query, content: layout(...list.parts), keep: true };
}

/**
 * A page that holds every match is its own count, unless a result's copies may be in other languages than the first.
 * @param {API.SearchResponse} page
 */
const needsCount = (page) => page.cursor !== "" || page.results.some(({ locations }) => locations.length > 1);

/**
 * Returns the query. If the URL asks for an edit, it is made first, and the URL then holds its outcome.
 * @param {URLSearchParams} params
 * @param {AbortSignal} signal
 */
async function queryOf(params, signal) {
  const written = params.get("q")?.trim() ?? "";
  const edit = editOf(params);
  if (!edit) return written;
  const { query } = await editQuery(written, edit, signal);
  signal.throwIfAborted();
  history.replaceState(history.state, "", searchURL(query));
  setQuery(query);
  return query;
}

/**
 * The results so far, with what is said above and below them.
 * @param {API.SearchRequest} request
 * @param {API.SearchResponse} first
 * @param {{session: Session, filters: ReturnType<typeof filterPanel>, exporting: import("./export.js").Exporter}} context
 */
function resultList(request, first, { session, filters, exporting }) {
  /** @type {API.Result[]} */
  const results = [];
  /** @type {API.Coverage} */
  let coverage = first;
  let cursor = "";
  /** @type {import("./totals.js").Totals | undefined} */
  let totals;
  const summary = h("h1", { role: "status" });
  const notices = h("div", { class: "notices" });
  const list = h("div", { class: "list" });
  const footer = h("footer", { tabindex: "-1" });

  const showNumbers = () => {
    const whole = gapsOf(coverage).length === 0;
    const total = totals && headline(totals);
    const shown = cursor ? `first ${results.length} shown` : totals?.repo.files !== results.length && `${results.length} distinct`;
    const notes = [total?.bounds, total ? shown : copiesOf(results), !whole && "incomplete", !session.name && "public repositories only", milliseconds(first.stats.took_ms)];
    fill(summary, total?.text ?? `${cursor ? "First " : ""}${count(results.length, "file")}`, ...notes.map((note) => note && h("small", {}, note)));
    filters.show(results, whole && !cursor, totals);
  };

  const showTotals = (/** @type {typeof totals} */ counted) => {
    totals = counted;
    showNumbers();
  };

  /** @type {(page: API.SearchResponse, asked: API.SearchRequest) => void} */
  const show = (page, asked) => {
    results.push(...page.results);
    cursor = page.cursor;
    coverage = combine(coverage, page);
    const whole = gapsOf(coverage).length === 0;
    list.append(...page.results.map((result) => resultCard(result, { request: asked, snapshot: page.snapshot, webURLs: page.web_urls, exporting })));
    showNumbers();
    fill(notices, ...coverageNotices(coverage, "search", retryView));
    fill(footer, cursor ? button("Show more results", "stop", showMore) : ending(whole, results.length, session));
  };

  /** @type {(signal?: AbortSignal) => Promise<boolean>} */
  const loadPage = async (signal) => {
    const asked = { ...request, cursor };
    try {
      show(await search(asked, signal), asked);
      return true;
    } catch (error) {
      footer.querySelector(".notice")?.remove();
      footer.prepend(refusalNotice(error, { retry: () => footer.querySelector("button.stop")?.dispatchEvent(new Event("click")) }));
      return false;
    }
  };

  const showMore = async () => {
    const seen = results.length;
    if (!(await loadPage())) return;
    /** @type {HTMLElement} */ (list.querySelectorAll(".stop")[seen] ?? footer).focus({ preventScroll: true });
  };

  /** @type {(wanted: number, signal: AbortSignal) => Promise<void>} */
  const loadAtLeast = async (wanted, signal) => {
    while (cursor && results.length < wanted) {
      if (!(await loadPage(signal))) return;
    }
  };

  show(first, request);
  const mayHaveMatches = results.length > 0 || gapsOf(first).length > 0;
  const bar = h("div", { class: "bar" }, summary, mayHaveMatches && h("div", { class: "actions" }, exporting.link("CSV", "csv", "csv"), exporting.link("Export all", "button")));
  return { parts: [bar, exporting.report, notices, list, footer], loadAtLeast, showTotals };
}

/**
 * What any page lacks, the list lacks. Lag and oversized files are those of the first.
 * @param {API.Coverage} earlier
 * @param {API.Coverage} page
 * @returns {API.Coverage}
 */
function combine(earlier, page) {
  return {
    ...earlier,
    partial_reasons: [...new Set([...gapsOf(earlier), ...gapsOf(page)])],
    damaged: [...new Set([...(earlier.damaged ?? []), ...(page.damaged ?? [])])],
    shards: page.shards.missing > earlier.shards.missing ? page.shards : earlier.shards,
    hint: page.hint ?? earlier.hint,
  };
}

/**
 * Identical files are one result, while an export lists each.
 * @param {API.Result[]} results
 */
function copiesOf(results) {
  const places = results.reduce((sum, { locations }) => sum + locations.length, 0);
  const more = results.some((result) => result.more_locations);
  return places > results.length && `in ${more ? "over " : ""}${count(places, "place")}`;
}

/**
 * @param {boolean} whole
 * @param {number} found
 * @param {Session} session
 */
function ending(whole, found, session) {
  const scope = session.ended ? " in public repositories" : "";
  if (found > 0) return h("p", {}, whole ? `That's every file${scope}.` : "That's all that could be searched.");
  return h("div", { class: "empty" }, h("h2", {}, whole ? `No matches${scope}` : "No matches in what could be searched"),
    h("p", {}, "Every term must be in the same file. Use OR for either, and slashes for a /regex/."),
    !session.name && h("p", {}, "Only public repositories were searched. ", signInLink(), " to search yours."));
}
