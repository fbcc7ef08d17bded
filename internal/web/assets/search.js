// The first page, and the results of a search.
import { atOrAfter, Refusal, search, timeoutMS } from "./api.js";
import { setQuery } from "./controls.js";
import { newestFirstButton } from "./dates.js";
import { button, byId, count, fill, h, milliseconds } from "./dom.js";
import { exporter } from "./export.js";
import { filterPanel } from "./filters.js";
import { retryView, searchURL } from "./links.js";
import { coverageNotices, gapsOf, notice, refusalNotice, signInLink } from "./notices.js";
import { editOf, editQuery } from "./query.js";
import { firstLines, reopen, resultCard } from "./result.js";
import { suggestedResults } from "./suggested.js";
import { countBy, fetchTotals, hasShrunk, headline } from "./totals.js";

/** @typedef {import("./session.js").Session} Session */

// The most that the API allows.
const longestTimeoutMS = 10_000;

/** @type {import("./main.js").View} */
export async function searchView({ params, session, signal, position, snapshot = "" }) {
  const query = await queryOf(params, signal);
  if (!query) return { title: "", content: h("div", { class: "home" }, ...[...byId("help").children].map((help) => help.cloneNode(true))) };

  const request = { query, limit: 30, max_lines: firstLines, max_locations: 10, context: 1, timeout_ms: timeoutMS };
  const [found, described] = await Promise.allSettled([atOrAfter(snapshot, (at) => firstPage({ ...request, snapshot: at }, signal)), editQuery(query, {}, signal)]);
  // The results are worth showing even if the query's filters couldn't be listed.
  const { filters: active = [], facets = {}, selects_refs: selectsRefs = false, newest_first: newestFirst = false, history: inHistory = false, is_past: isPast = false, past_date: pastDate = "", in_time: inTime } = described.status === "fulfilled" ? described.value : {};
  // Counting the other repositories asks every shard, where a search of one asks few. So it waits for a click, unless the reader has used the filters.
  const offersOthers = !!facets.repo?.wider && !isPast && !history.state?.filtered;
  const filters = filterPanel(query, active, facets, { selectsRefs, inHistory, isPast, inTime }, offersOthers && button("Other repositories", "link others", countOthers));
  const from = params.get("from");
  const wayBack = !!from && h("p", { class: "from" }, "Suggested for ", h("a", { href: searchURL(from) }, h("code", {}, from)));
  const layout = (/** @type {import("./dom.js").Child[]} */ ...parts) =>
    h("div", { class: "search" }, filters.element, h("section", { "aria-label": "Results" }, wayBack, ...parts));

  if (found.status === "rejected") {
    const exporting = exporter(query, "", session);
    const refusal = refusalNotice(found.reason);
    if (isTooBroad(found.reason)) refusal.append(exporting.link("Export all", "link"));
    if (newestFirst && !inHistory) refusal.append(" ", newestFirstButton(query, true));
    return { title: "", content: layout(refusal, exporting.report), failed: true };
  }
  const { page } = found.value.answer;
  // All else that the view shows is asked for at the first page's snapshot.
  const asked = { ...found.value.answer.asked, snapshot: page.snapshot };
  const exporting = exporter(query, page.snapshot, session);
  const suggested = await suggestedResults(asked, page, session, signal);
  // The suggestion's box shows the hint. It is repeated below only if it also says that the search stopped early.
  const first = suggested ? { ...page, suggestion: undefined, hint: gapsOf(page).includes("budget") ? page.hint : undefined } : page;
  const list = resultList(asked, first, { session, filters, exporting, selectsRefs, newestFirst, inHistory, pastDate, besideSuggestion: !!suggested });
  const content = layout(suggested, ...list.parts);
  if (position) {
    await list.loadAtLeast(position.results, signal);
    await reopen(content, position);
  }
  // The results don't wait for the totals.
  const shown = async () => {
    if (isPast) return; // It can't be counted.
    const queries = { all: needsCount(page) ? query : "", byRef: selectsRefs ? query : "" };
    list.showTotals(await fetchTotals(queries, offersOthers ? { lang: facets.lang } : facets, page.snapshot, signal));
  };
  return { title: query, content, shown, focus: filters.focus, snapshot: page.snapshot };
}

function countOthers() {
  history.replaceState({ ...history.state, filtered: true }, "");
  retryView();
}

const isTooBroad = (/** @type {unknown} */ error) => error instanceof Refusal && error.code === "too_broad";

/**
 * A query that is too broad for the usual wait gets the longest, since the reader has no way to ask for that.
 * @param {API.SearchRequest} request
 * @param {AbortSignal} signal
 */
async function firstPage(request, signal) {
  try {
    return { asked: request, page: await search(request, signal) };
  } catch (error) {
    if (!isTooBroad(error)) throw error;
    const asked = { ...request, timeout_ms: longestTimeoutMS };
    return { asked, page: await search(asked, signal) };
  }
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
  history.replaceState({ ...history.state, filtered: true }, "", searchURL(query));
  setQuery(query);
  return query;
}

/**
 * The results so far, with what is said above and below them.
 * @param {API.SearchRequest} request
 * @param {API.SearchResponse} first
 * @param {{session: Session, filters: ReturnType<typeof filterPanel>, exporting: import("./export.js").Exporter, selectsRefs: boolean, newestFirst: boolean, inHistory: boolean, pastDate: string, besideSuggestion: boolean}} context
 */
function resultList(request, first, { session, filters, exporting, selectsRefs, newestFirst, inHistory, pastDate, besideSuggestion }) {
  /** @type {API.Result[]} */
  const results = [];
  /** @type {API.Coverage} */
  let coverage = first;
  let cursor = "";
  /** @type {import("./totals.js").Totals} */
  let totals = {};
  // The reader has lost a repository since the totals were counted, so later pages lack its files.
  let lostSome = false;
  /** @type {[string, string]} */
  const unit = inHistory ? ["patch", "patches"] : ["file", "files"];
  const isWhole = () => gapsOf(coverage).length === 0 && !lostSome;
  const summary = h("h1", { role: "status" });
  const notices = h("div", { class: "notices" });
  const list = h("div", { class: "list typed" });
  const footer = h("footer", { tabindex: "-1" });

  const showNumbers = () => {
    const whole = isWhole();
    const total = totals.all && headline(totals.all, unit);
    const distinct = new Set(results.map(({ blob }) => blob)).size;
    const shown = cursor ? `first ${results.length} shown` : whole && totals.all?.files !== distinct && `${distinct} distinct`;
    const lines = cursor ? undefined : matchingLines(results);
    const notes = [
      besideSuggestion && "for the query as typed", pastDate && `as of ${pastDate}`, total?.bounds, !!lines && count(lines, "matching line"), total ? shown : copiesOf(results),
      !whole && "incomplete", !session.name && "public repositories only", milliseconds(first.stats.took_ms),
    ];
    fill(summary, total?.text ?? `${cursor ? "First " : ""}${count(results.length, ...unit)}`, ...notes.map((note) => note && h("small", {}, note)));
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
    list.append(...page.results.map((result) => resultCard(result, { request: asked, snapshot: page.snapshot, selectsRefs, webURLs: page.web_urls, exporting })));
    showNumbers();
    fill(notices, lostSome && lossNotice(), ...coverageNotices(coverage, "search", retryView));
    fill(footer, cursor ? button("Show more results", "stop", showMore) : !(besideSuggestion && results.length === 0) && ending(isWhole(), results.length, unit[0], session));
  };

  /**
   * Drops the totals unless they still hold. A snapshot fixes the commits, but not what the reader may read.
   * @param {AbortSignal} [signal]
   */
  const checkTotals = async (signal) => {
    const before = totals.all;
    if (!before) return;
    const now = await countBy({ query: request.query, by: "repo", snapshot: first.snapshot }, signal);
    lostSome = !!now && hasShrunk(now, before);
    if (!now || lostSome) totals = {};
  };

  /** @type {(signal?: AbortSignal) => Promise<boolean>} */
  const loadPage = async (signal) => {
    const asked = { ...request, cursor };
    try {
      const page = await search(asked, signal);
      if (!page.cursor) await checkTotals(signal);
      show(page, asked);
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
  const actions = [!inHistory && !pastDate && newestFirstButton(request.query, newestFirst), exporting.link("Count lines", "count-lines", "count"), exporting.link("CSV", "csv", "csv"), exporting.link("Export all", "button")];
  const bar = h("div", { class: "bar" }, summary, mayHaveMatches && h("div", { class: "actions" }, ...actions));
  return { parts: [bar, exporting.report, notices, list, footer], loadAtLeast, showTotals };
}

const lossNotice = () => notice("warning", "Some matches have gone",
  "Since this search began, a repository was deleted, or you lost access to it. ", button("Search again", "link", retryView));

/**
 * What any page lacks, the list lacks. Oversized files are those of the first, and lag is that of the last.
 * @param {API.Coverage} earlier
 * @param {API.Coverage} page
 * @returns {API.Coverage}
 */
function combine(earlier, page) {
  return {
    ...earlier,
    partial_reasons: [...new Set([...gapsOf(earlier), ...gapsOf(page)])],
    damaged: [...new Set([...(earlier.damaged ?? []), ...(page.damaged ?? [])])],
    withheld: [...new Set([...(earlier.withheld ?? []), ...(page.withheld ?? [])])],
    shards: page.shards.missing > earlier.shards.missing ? page.shards : earlier.shards,
    hint: page.hint ?? earlier.hint,
    lag: page.lag,
  };
}

/**
 * The lines of all copies, as an export has them. It is undefined if a result lacks some.
 * @param {API.Result[]} results
 */
function matchingLines(results) {
  if (results.some((result) => result.more_lines || result.more_locations)) return undefined;
  return results.reduce((sum, { lines, locations }) => sum + lines.length * locations.length, 0);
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
 * @param {string} unit
 * @param {Session} session
 */
function ending(whole, found, unit, session) {
  const scope = session.ended ? " in public repositories" : "";
  if (found > 0) return h("p", {}, whole ? `That's every ${unit}${scope}.` : "That's all that could be searched.");
  return h("div", { class: "empty" }, h("h2", {}, whole ? `No matches${scope}` : "No matches in what could be searched"),
    h("p", {}, `Every term must be in the same ${unit}. Use OR for either, and slashes for a /regex/.`),
    !session.name && h("p", {}, "Only public repositories were searched. ", signInLink(), " to search yours."));
}
