// The trend of a query: how many lines matched at the end of each month.
import { call } from "./api.js";
import { count, h, tableOf } from "./dom.js";
import { retryView, searchURL } from "./links.js";
import { coverageNotices, gapsOf, refusalNotice } from "./notices.js";

// The most that the API allows. A trend is exact or refused, so it gets them.
const timeoutMS = 10_000;
// So many dates fit under the chart on a phone.
const mostLabels = 5;

/** @typedef {{name: string, added: number, removed: number, lines: number}} Month */

/** @param {string} query */
export const trendLink = (query) =>
  h("a", { class: "button trend-link", href: `/trend?${new URLSearchParams({ q: query })}`, title: "See how many lines matched, month by month" }, "Trend");

/** @type {import("./main.js").View} */
export async function trendView({ params, session, signal }) {
  const query = params.get("q")?.trim() ?? "";
  const layout = (/** @type {import("./dom.js").Child[]} */ ...parts) =>
    h("section", { class: "trend" }, h("p", { class: "from" }, "The trend of ", h("a", { href: searchURL(query) }, h("code", {}, query))), ...parts);
  /** @type {API.Coverage & {groups: Month[]}} */
  let counted;
  try {
    counted = JSON.parse((await call("count", { method: "POST", json: { query, by: "month", timeout_ms: timeoutMS }, signal })).body);
  } catch (error) {
    return { title: "Trend", content: layout(refusalNotice(error)), failed: true };
  }
  const months = counted.groups;
  const last = months.at(-1);
  const notes = [last && `last changed in ${last.name}`, gapsOf(counted).length > 0 && "incomplete", !session.name && "public repositories only"];
  const heading = h("h1", {}, last ? count(last.lines, "matching line") : "No matches in any history", ...notes.map((note) => note && h("small", {}, note)));
  const notices = h("div", { class: "notices" }, ...coverageNotices(counted, "search", retryView));
  return { title: `Trend of ${query}`, content: layout(h("div", { class: "bar" }, heading), notices, last && chart(query, months), last && changes(query, months)) };
}

/**
 * The table says the same, and is for keyboards and screen readers.
 * @param {string} query
 * @param {Month[]} months
 */
function chart(query, months) {
  const most = Math.max(1, ...months.map(({ lines }) => lines));
  const labelEvery = Math.ceil(months.length / mostLabels);
  const columns = months.map(({ name, added, removed, lines }, i) => {
    const column = h("i", {});
    column.style.height = `${(100 * Math.max(lines, 0)) / most}%`;
    const hasLabel = i % labelEvery === 0 && i + labelEvery / 2 <= months.length;
    const title = `${name}: ${count(lines, "line")}, after ${added.toLocaleString("en")} added and ${removed.toLocaleString("en")} removed`;
    return h("a", { href: searchURL(query, added + removed > 0 ? { month: name } : { end: name }), title, tabindex: "-1" }, column, hasLabel && h("small", {}, name));
  });
  return h("figure", { class: "card chart", "aria-hidden": "true" }, h("figcaption", {}, count(most, "line")), h("div", {}, ...columns));
}

/**
 * Lists the months in which something changed, newest first.
 * @param {string} query
 * @param {Month[]} months
 */
function changes(query, months) {
  const rows = months.filter(({ added, removed }) => added + removed > 0).reverse().map(({ name, added, removed, lines }) => [
    h("a", { href: searchURL(query, { month: name }), title: "See this month's changes" }, name),
    added.toLocaleString("en"), removed.toLocaleString("en"),
    h("a", { href: searchURL(query, { end: name }), title: "See the lines as they were then" }, lines.toLocaleString("en")),
  ]);
  return h("div", { class: "card" }, tableOf(["Month", "Added", "Removed", "Lines at its end"], rows));
}
