// The first page, and the results of a search.
import { search } from "./api.js";
import { button, byId, count, fill, h, milliseconds } from "./dom.js";
import { filterPanel } from "./filters.js";
import { pageNotices, refusalNotice } from "./notices.js";
import { resultCard } from "./result.js";

/** @type {import("./main.js").View} */
export async function searchView({ params, session, signal }) {
  const query = params.get("q")?.trim() ?? "";
  if (!query) return { title: "", content: h("div", { class: "home" }, ...[...byId("help").children].map((help) => help.cloneNode(true))) };

  // A person would rather wait a little than be told that shards are missing.
  const request = { query, limit: 30, max_lines: 10, max_locations: 10, context: 1, timeout_ms: 3000 };
  const first = await search(request, signal);
  /** @type {API.Result[]} */
  const results = [];
  const summary = h("h1", { role: "status" });
  const notices = h("div", { class: "notices" });
  const list = h("div", { class: "list" });
  const footer = h("footer", {});
  const filters = h("div", {});

  /** @type {(page: API.SearchResponse, asked: API.SearchRequest) => void} */
  const show = (page, asked) => {
    results.push(...page.results);
    list.append(...page.results.map((result) => resultCard(result, { request: asked, snapshot: page.snapshot })));
    fill(summary, `${page.cursor ? "First " : ""}${count(results.length, "file")}`, h("small", {}, milliseconds(first.stats.took_ms)));
    // A gap stays in every later page. Lag and oversized files are those of the first.
    fill(notices, ...pageNotices({ ...page, lag: first.lag, oversized_files: first.oversized_files }));
    fill(filters, ...filterPanel(query, results));
    fill(footer, page.cursor ? moreButton(page.cursor) : ending(page, results.length, session));
  };
  const moreButton = (/** @type {string} */ cursor) => button("Show more results", "stop", async (more) => {
    const asked = { ...request, cursor };
    const seen = results.length;
    try {
      show(await search(asked), asked);
      [...list.querySelectorAll("a")].filter((link) => link.matches(".stop"))[seen]?.focus({ preventScroll: true });
    } catch (error) {
      fill(footer, refusalNotice(error), more);
    }
  });
  show(first, request);

  const sidebar = h("details", { class: "filters" }, h("summary", {}, "Filters"), filters);
  sidebar.open = matchMedia("(width >= 800px)").matches;
  const download = h("a", { class: "button", href: `/api/v1/export?${new URLSearchParams({ q: query })}`, download: "spur-export.jsonl", title: "Download every match as JSON Lines" }, "Export all");
  const content = h("div", { class: "search" }, sidebar,
    h("section", { "aria-label": "Results" }, h("div", { class: "bar" }, summary, results.length > 0 && download), notices, list, footer));
  return { title: query, content, keep: true };
}

/**
 * @param {API.SearchResponse} page the last one
 * @param {number} found
 * @param {API.Session} session
 */
function ending(page, found, session) {
  const whole = !page.partial_reasons.some((reason) => ["shards_missing", "budget", "oversized_files"].includes(reason));
  if (found > 0) return h("p", {}, whole ? "That's every file." : "That's all that could be searched.");
  return h("div", { class: "empty" }, h("h2", {}, whole ? "No matches" : "No matches in what could be searched"),
    h("p", {}, "Every term must be in the same file. Use OR for either, and slashes for a /regex/."),
    !session.user && !session.admin && h("p", {}, "Only public repositories were searched. ", h("a", { href: "/signin" }, "Sign in"), " to search yours."));
}
