// A user's watches: saved queries, each with the commits that have matched since, and a feed.
import { call } from "./api.js";
import { codeBlock } from "./code.js";
import { dateOf } from "./dates.js";
import { button, count, fill, h } from "./dom.js";
import { fileURL, navigate, placeOf, searchURL } from "./links.js";
import { coverageNotices, gapsOf, notice, refusalNotice } from "./notices.js";
import { commitLabel } from "./patches.js";
import { pathLink, rowsOf } from "./result.js";
import { signInView } from "./signin.js";

// The list shows a few events of each watch, and a watch's own view as many as a reader would scroll through.
const eventsInList = 3, eventsAlone = 100, linesOfEvent = 5;
// Each read is a search, so a long list mustn't ask for all at once.
const readsAtOnce = 4;
// A watch's own view asks again so often, while it is in sight. The list takes its watches in turn, at that pace.
const refreshMS = 5000;

/** @param {string} id */
const watchURL = (id) => `/watches?${new URLSearchParams({ id })}`;

/** @param {string} query */
export function watchButton(query) {
  /** @type {HTMLElement | undefined} */
  let failure;
  const element = button("Watch", "watch", async () => {
    failure?.remove();
    try {
      const { watches } = await listWatches();
      /** @type {API.Watch} */
      const { id } = watches.find((watch) => watch.query === query && watch.feed) ?? JSON.parse((await call("watches", { method: "POST", json: { query } })).body);
      if (element.isConnected) navigate(watchURL(id));
    } catch (error) {
      failure = refusalNotice(error, { title: "This query isn't watched", serversHint: true, retry: () => element.click() });
      element.parentElement?.after(failure);
    }
  });
  element.title = "Hear of new commits that add or remove a match";
  return element;
}

/** @type {(signal?: AbortSignal) => Promise<{watches: API.Watch[]}>} */
const listWatches = async (signal) => JSON.parse((await call("watches", { signal })).body);

/** @type {import("./main.js").View} */
export async function watchesView(request) {
  if (!request.session.name) return signInView(request);
  const { params, signal } = request;
  const id = params.get("id");
  const watches = (await listWatches(signal)).watches.filter((watch) => !id || watch.id === id).reverse();
  const sections = watches.map((watch) => watchSection(watch, id ? eventsAlone : eventsInList, signal));
  const none = id ? notice("warning", "You have no such watch", "It was deleted, or is someone else's.") : h("p", {}, "You have no watches. Search for something, and press Watch.");
  const content = h("div", { class: "watches" },
    h("div", { class: "bar" }, h("h1", {}, id ? "Watch" : "Your watches"), !!id && h("a", { href: "/watches" }, "All watches")),
    h("p", {}, "A watch lists the new commits that add or remove a matching line, in the histories that you can read."),
    ...sections.map(({ element }) => element), sections.length === 0 && none);
  const shown = () => {
    const waiting = sections.values();
    Array.from({ length: readsAtOnce }, async () => {
      for (const { load } of waiting) if (!signal.aborted) await load();
    });
    let turn = 0;
    const timer = setInterval(() => document.hidden || sections[turn++ % sections.length]?.load(), refreshMS);
    signal.addEventListener("abort", () => clearInterval(timer));
  };
  return { title: "Watches", content, shown };
}

/**
 * @param {API.Watch} watch
 * @param {number} limit how many of its newest events are shown
 * @param {AbortSignal} signal
 */
function watchSection(watch, limit, signal) {
  const events = h("div", { class: "events", "aria-busy": "true" }, h("p", {}, "Looking for events…"));
  const outcome = h("div", {});
  const matches = searchURL(watch.query, { type: "diff" });

  // Filling it with the same again would drop the reader's focus and selection.
  let lastShown = "";
  let isLoading = false;

  async function load() {
    if (isLoading || !events.isConnected) return;
    isLoading = true;
    try {
      /** @type {API.Events} */
      const page = JSON.parse((await call(`watches/${watch.id}/events?newest=true&limit=${limit}`, { signal })).body);
      const coverage = { ...page, shards: { total: 0, missing: 0 } };
      const shown = JSON.stringify([page.events, page.earlier, coverageNotices(coverage, "search", load).map((part) => part && part.textContent)]);
      if (shown === lastShown) return;
      lastShown = shown;
      const earlier = limit === eventsAlone ? h("a", { href: matches }, "Search for earlier changes") : h("a", { href: watchURL(watch.id) }, "Show earlier events");
      fill(events, ...coverageNotices(coverage, "search", load), ...page.events.toReversed().map((event) => eventCard(event)), page.earlier && h("p", {}, earlier),
        page.events.length === 0 && h("p", {}, gapsOf(coverage).length > 0 ? "No events in what could be searched." : "No events yet."));
    } catch (error) {
      lastShown = "";
      fill(events, refusalNotice(error, { retry: load }));
    } finally {
      isLoading = false;
      events.ariaBusy = null;
    }
  }

  async function remove() {
    try {
      await call(`watches/${watch.id}`, { method: "DELETE", signal });
    } catch (error) {
      fill(outcome, refusalNotice(error, { title: "That didn't work", serversHint: true, retry: remove }));
      return;
    }
    fill(element, notice("info", "The watch is deleted", h("a", { href: matches }, h("code", {}, watch.query))));
    element.focus();
  }

  const day = (/** @type {string} */ time) => new Date(time).toLocaleDateString("en", { dateStyle: "medium" });
  const feed = watch.feed
    ? h("p", { class: "feed" }, h("label", {}, "Feed ", h("input", { readonly: "", value: watch.feed })),
      h("small", {}, `Keep it secret. It shows repositories and paths, and no code${watch.feed_expires ? `, until ${day(watch.feed_expires)}` : ""}.`))
    : h("p", { class: "feed" }, "Its feed has ended, or is another token's. Watch the query again for a new one.");
  feed.querySelector("input")?.addEventListener("focus", ({ target }) => /** @type {HTMLInputElement} */ (target).select());
  const element = h("section", { class: "watched", tabindex: "-1" },
    h("div", { class: "bar" }, h("h2", {}, h("a", { href: matches }, h("code", {}, watch.query)), h("small", {}, `since ${day(watch.created)}`)), button("Delete", "delete", remove)),
    outcome, feed, events);
  return { element, load };
}

/** @param {API.Event} event */
function eventCard(event) {
  const title = Object.assign(pathLink(event, fileURL({ ...placeOf(event, ""), commit: "" })), { title: "Open the file as it is now" });
  const others = event.lines.length - linesOfEvent;
  return h("article", { class: "card result" },
    h("header", {}, h("h2", {}, h("span", { class: "repo" }, event.repo), title), h("span", { class: "language" }), dateOf(event), commitLabel(event.web_url, event)),
    codeBlock(rowsOf(event.lines.slice(0, linesOfEvent)), "", () => ""),
    others > 0 && h("p", { class: "more" }, `${event.more_lines ? "Over " : ""}${count(others, "more matching line")}`));
}
