// Starts the page, and shows the view that the URL names. The URL is all the state that a view has.
import { fileView, treeView } from "./browse.js";
import { queryBox, setQuery, startControls } from "./controls.js";
import { byId, fill, h } from "./dom.js";
import { refusalNotice } from "./notices.js";
import { searchView } from "./search.js";
import { accountLinks, currentSession, signInFromLink, signInView } from "./session.js";
import { statusView } from "./status.js";

/**
 * @typedef {object} Page
 * @property {string} title
 * @property {HTMLElement} content
 * @property {string} [query] for the search box, if that is empty
 * @property {HTMLElement} [focus]
 * @property {() => void} [followHash] called once the content is shown, and when the URL's fragment changes
 * @property {boolean} [keep] Back returns to this content as it was left, without asking again
 */

/** @typedef {(request: {params: URLSearchParams, session: API.Session, signal: AbortSignal, previous: string}) => Promise<Page>} View */

/** The server's routes, in web.go, are the same. */
const views = new Map([["/", searchView], ["/file", fileView], ["/tree", treeView], ["/status", statusView], ["/signin", signInView]]);

// Enough to step back through a few refinements of a search.
const maxKept = 5;
/** @type {Map<string, {page: Page, scroll: number, focus: Element | null}>} */
const kept = new Map();

/** @type {{url: string, page: Page} | undefined} */
let shown;
let loading = new AbortController();
/** @type {API.Session} */
let session;

const currentURL = () => location.pathname + location.search;

/** @param {boolean} returning by Back or Forward */
async function render(returning) {
  const url = currentURL();
  const params = new URLSearchParams(location.search);
  const saved = returning ? kept.get(url) : undefined;
  keepShown();
  loading.abort();
  const { signal } = (loading = new AbortController());
  if (location.pathname === "/") setQuery(params.get("q") ?? "");
  byId("help").hidePopover();
  byId("view").ariaBusy = "true";

  const view = views.get(location.pathname) ?? searchView;
  const page = saved?.page ?? (await view({ params, session, signal, previous: shown?.url ?? "/" }).catch(failurePage));
  if (signal.aborted) return;
  display(url, page);
  scrollTo(0, saved?.scroll ?? 0);
  if (saved?.focus instanceof HTMLElement) saved.focus.focus({ preventScroll: true });
  page.followHash?.();
}

function keepShown() {
  if (!shown?.page.keep) return;
  kept.delete(shown.url);
  kept.set(shown.url, { page: shown.page, scroll: scrollY, focus: document.activeElement });
  for (const url of [...kept.keys()].slice(0, -maxKept)) kept.delete(url);
}

/**
 * @param {unknown} error
 * @returns {Page}
 */
const failurePage = (error) => ({ title: "", content: h("div", { class: "browse" }, refusalNotice(error)) });

/**
 * @param {string} url
 * @param {Page} page
 */
function display(url, page) {
  shown = { url, page };
  const home = page.content.matches(".home");
  document.title = page.title ? `${page.title} · Spur` : "Spur";
  document.body.classList.toggle("at-home", home);
  fill(byId("view"), page.content);
  byId("view").ariaBusy = null;
  if (page.query && !queryBox.value) setQuery(page.query);
  (home ? queryBox : page.focus)?.focus();
}

/** @param {string} url */
function go(url) {
  if (new URL(url, location.href).href !== location.href) history.pushState(null, "", url);
  render(false);
}

/**
 * Follows a plain click on a link to another view. The browser handles all other clicks.
 * @param {MouseEvent} event
 */
function onClick(event) {
  const link = event.target instanceof Element && event.target.closest("a");
  if (!link || event.defaultPrevented || event.ctrlKey || event.metaKey || event.shiftKey || event.altKey) return;
  if (!views.has(link.pathname) || link.getAttribute("href")?.startsWith("#")) return;
  event.preventDefault();
  go(link.href);
}

function onHistory() {
  if (location.hash.startsWith("#token=")) location.reload();
  else if (shown?.url === currentURL() && !byId("view").ariaBusy) shown.page.followHash?.();
  else render(true);
}

history.scrollRestoration = "manual";
startControls();
const badLink = await signInFromLink().then(() => undefined, failurePage);
session = await currentSession();
fill(byId("account"), ...accountLinks(session));
addEventListener("click", onClick);
addEventListener("popstate", onHistory);
// The browser may keep this whole page for Back, private results included, past a sign-out.
addEventListener("pageshow", (event) => event.persisted && location.reload());
addEventListener("spur:navigate", (event) => go(/** @type {CustomEvent<string>} */ (event).detail));
if (badLink) display(currentURL(), badLink);
else render(false);
