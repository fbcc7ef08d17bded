// Starts the page, and shows the view that the URL names. The URL is all the state that a view has.
import { requests } from "./api.js";
import { fileView, treeView } from "./browse.js";
import { consentView } from "./consent.js";
import { queryBox, scopeTo, setQuery, startControls } from "./controls.js";
import { byId, fill, h } from "./dom.js";
import { cancelExports, leaveExports } from "./export.js";
import { isPlainClick } from "./links.js";
import { refusalNotice, slowNotice } from "./notices.js";
import { claimEntry, dateEntry } from "./owners.js";
import { currentPosition, measureBars, restorePosition } from "./position.js";
import { reposView } from "./repos.js";
import { searchView } from "./search.js";
import { knownSession, saySignedOut, visitorSession, watchSession } from "./session.js";
import { returnFromProvider, signInFromLink, signInView } from "./signin.js";
import { statusView } from "./status.js";
import { tokensView } from "./tokens.js";
import { trendView } from "./trend.js";
import { watchesView } from "./watches.js";

/** @typedef {import("./position.js").Position} Position */

/** @typedef {{commit?: string, blob?: string}} Seen */

/**
 * @typedef {object} Page
 * @property {string} title
 * @property {HTMLElement} content
 * @property {string} [repo] the one in view, for the search box
 * @property {() => void} [shown] called once the content is shown
 * @property {HTMLElement} [focus]
 * @property {(position?: Position) => void} [followHash] called once the content is shown, and when the URL's fragment changes, with the position that will be restored
 * @property {() => Position["followed"]} [followed] the view's own part of the position
 * @property {string} [snapshot] that of the content, to which Back returns
 * @property {Seen} [seen] what a file or a folder shows, so that Back can tell if it gets another
 * @property {boolean} [failed] it stands in for the view, whose position stays saved
 */

/** @typedef {(request: {params: URLSearchParams, session: import("./session.js").Session, signal: AbortSignal, position?: Position, snapshot?: string, seen?: Seen}) => Promise<Page>} View */

/** The server's routes, in web.go, are the same. */
const views = new Map([["/", searchView], ["/file", fileView], ["/tree", treeView], ["/trend", trendView], ["/repos", reposView], ["/status", statusView],
  ["/watches", watchesView], ["/tokens", tokensView], ["/oauth/authorize", consentView], ["/signin", signInView]]);

/** @type {{url: string, page: Page} | undefined} */
let shown;
let loading = new AbortController();
// Once the page has been left, all that it may do is load again. That would undo a change of its URL, but not of the entry's owner.
let left = false;

const currentURL = () => location.pathname + location.search;

/**
 * Every view is loaded anew, since the reader may have lost access to what it showed before.
 * @param {boolean} returning by Back or Forward
 */
async function render(returning) {
  if (left) return;
  const { snapshot, seen } = (returning && history.state) || {};
  /** @type {Position | undefined} */
  const position = history.state?.position;
  loading.abort();
  loading = new AbortController();
  const { signal } = loading;
  byId("help").hidePopover();
  byId("view").ariaBusy = "true";

  const load = async () => {
    dateEntry();
    // Someone whose session can't be checked may still sign in as another.
    const session = await (location.pathname === "/signin" ? knownSession().catch(visitorSession) : knownSession());
    signal.throwIfAborted();
    const dropped = dropIfForeign(session);
    const params = new URLSearchParams(location.search);
    if (["/", "/trend"].includes(location.pathname)) setQuery(params.get("q") ?? "");
    if (session.required && !session.name) return signInView({ params, session, signal });
    if (dropped) return searchView({ params, session, signal });
    const view = views.get(location.pathname) ?? searchView;
    return view({ params, session, signal, position, snapshot, seen });
  };
  const page = await load().catch(failurePage);
  if (signal.aborted) return;
  display(page);
  scrollTo(0, 0);
  returnTo(page, position);
  page.shown?.();
}

/**
 * Reports whether the current entry of the history was someone else's, and has become the first page.
 * @param {import("./session.js").Session} session
 */
function dropIfForeign({ name }) {
  const dropped = claimEntry(name);
  if (dropped && !name) saySignedOut();
  return dropped;
}

/**
 * Shows the URL's fragment, or the reader's position if they have been there before.
 * @param {Page} page
 * @param {Position | undefined} position
 */
function returnTo(page, position) {
  page.followHash?.(position);
  if (position && !page.failed) restorePosition(position);
}

function savePosition() {
  if (shown?.url !== currentURL() || shown.page.failed || byId("view").ariaBusy) return;
  history.replaceState({ ...history.state, position: { ...currentPosition(), followed: shown.page.followed?.() } }, "");
}

let saveTimer = 0;

/** Browsers limit how often the history may be written. */
function savePositionSoon() {
  clearTimeout(saveTimer);
  saveTimer = setTimeout(savePosition, 300);
}

/** Drops everything that the server has shown. */
function forget() {
  loading.abort();
  cancelExports();
  shown = undefined;
  document.title = "Spur";
  setQuery("");
  fill(byId("view"));
  fill(byId("outcome"));
}

/**
 * @param {unknown} error
 * @param {string} [title] replaces the usual one for that error
 * @returns {Page}
 */
const failurePage = (error, title) => ({ title: "", content: h("div", { class: "browse" }, refusalNotice(error, { title })), failed: true });

/** @param {Page} page */
function display(page) {
  shown = { url: currentURL(), page };
  const home = page.content.matches(".home");
  document.title = page.title ? `${page.title} · Spur` : "Spur";
  document.body.classList.toggle("at-home", home);
  if (page.snapshot) history.replaceState({ ...history.state, snapshot: page.snapshot, seen: page.seen }, "");
  fill(byId("view"), page.content);
  fill(byId("outcome"), ...leaveExports());
  byId("view").ariaBusy = null;
  measureBars();
  if (page.repo) scopeTo(page.repo);
  (home ? queryBox : page.focus)?.focus();
}

let hasGoneSinceFirstClick = false;

/**
 * If a double click's first half has led elsewhere, its second would act on whatever is now under the pointer.
 * @param {MouseEvent} event
 */
function dropSecondClick(event) {
  if (event.detail <= 1) hasGoneSinceFirstClick = false;
  if (!hasGoneSinceFirstClick) return;
  event.preventDefault();
  event.stopPropagation();
}

/** @param {string} url */
function go(url) {
  hasGoneSinceFirstClick = true;
  const target = new URL(url, location.href);
  savePosition();
  if (url.startsWith("#")) {
    history.pushState({ ...history.state, position: undefined }, "", url);
    shown?.page.followHash?.();
    return;
  }
  const state = target.pathname === "/signin" ? { afterSignIn: location.href, owner: history.state?.owner } : null;
  if (target.href !== location.href) history.pushState(state, "", url);
  else history.replaceState({ ...history.state, position: undefined }, "");
  render(false);
}

/** @param {string} url */
function rename(url) {
  history.replaceState(history.state, "", url);
  if (shown) shown.url = currentURL();
}

function retry() {
  savePosition();
  render(false);
}

/**
 * Follows a plain click on a link to another view. The browser handles all other clicks.
 * @param {MouseEvent} event
 */
function onClick(event) {
  const link = event.target instanceof Element && event.target.closest("a");
  if (!link || event.defaultPrevented || !isPlainClick(event)) return;
  if (link.origin !== location.origin || !views.has(link.pathname) || link.getAttribute("href")?.startsWith("#")) return;
  event.preventDefault();
  go(link.href);
}

function onHistory() {
  if (location.hash.startsWith("#token=")) location.reload();
  else if (shown?.url === currentURL() && !byId("view").ariaBusy) followHash(shown.page);
  else render(true);
}

/**
 * A link to a fragment makes a new entry in the history, which has no owner yet.
 * @param {Page} page
 */
async function followHash(page) {
  returnTo(page, history.state?.position);
  const dropped = dropIfForeign(await knownSession());
  if (dropped) render(false);
}

history.scrollRestoration = "manual";
startControls();
requests.addEventListener("slow", (event) => fill(byId("waiting"), /** @type {CustomEvent<boolean>} */ (event).detail && slowNotice()));
const badLink = await signInFromLink().then(returnFromProvider).then(() => undefined, (error) => failurePage(error, "This link didn't sign you in"));
watchSession(() => {
  savePosition();
  forget();
  render(false);
});
addEventListener("click", dropSecondClick, { capture: true });
addEventListener("click", onClick);
addEventListener("popstate", onHistory);
addEventListener("resize", measureBars);
for (const type of ["scroll", "focusin", "click"]) addEventListener(type, savePositionSoon);
addEventListener("beforeunload", savePosition);
// The browser may keep this whole page for Back, past a sign-out. So it is kept empty, and loads again.
addEventListener("pagehide", () => {
  left = true;
  forget();
});
addEventListener("pageshow", (event) => event.persisted && location.reload());
addEventListener("spur:navigate", (event) => go(/** @type {CustomEvent<string>} */ (event).detail));
addEventListener("spur:rename", (event) => rename(/** @type {CustomEvent<string>} */ (event).detail));
addEventListener("spur:retry", retry);
if (badLink) {
  display(badLink);
  await knownSession().catch(() => {}); // The page already says that something failed.
} else {
  render(false);
}
