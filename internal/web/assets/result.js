// One search result: a file's content, and the places that hold it.
import { atOrAfter, search } from "./api.js";
import { codeBlock } from "./code.js";
import { blameLink, blameURL, dateOf } from "./dates.js";
import { button, count, h, hostLink } from "./dom.js";
import { fileURL, hostURL, matchFragment, navigate, placeOf, retryView, toBytes, treeURL } from "./links.js";
import { refusalNotice } from "./notices.js";
import { commitLabel, isPatch } from "./patches.js";
import { editQuery, exactPath, qualifier } from "./query.js";
import { compareRefs, parentOf, refFilter, refLabel, refOf, shortRef } from "./refs.js";

// A result starts with this many lines, so that several files fit on a screen. The server chooses the best, so no more are asked for.
export const firstLines = 3;
// The most that a click asks for. Beyond them there are the file view and export.
const mostLines = 500;
const mostLocations = 500;
// This many refs fit beside a path. The rest are folded away with the other places.
const refsInHeader = 4;
// The server cuts a line of context at the last whole character within 1,024 bytes, and doesn't say so. One this long is taken to be cut.
const fullContextBytes = 1021;
// How long a click on a line waits for a second one. A page can't learn the system's own setting.
const doubleClickMS = 300;

/**
 * The search that a result came from. Its request names the snapshot.
 * @typedef {{request: API.SearchRequest, snapshot: string, selectsRefs?: boolean, webURLs?: Record<string, string>, exporting: import("./export.js").Exporter}} Origin
 */

/**
 * @param {API.Result} result
 * @param {Origin} origin
 */
export function resultCard(result, origin) {
  const [first] = result.locations;
  const place = placeOf(first, origin.snapshot, result.blob);
  const title = titleOf(first, result, origin);
  const inHeader = byFile(result.locations)[0].slice(0, refsInHeader);
  const header = h("header", {},
    h("h2", {}, h("a", { class: "repo", href: treeURL({ ...place, bytes: "", commit: isOld(result) ? "" : place.commit }) }, parentOf(first.repo)), title, refLinks(inHeader, result, origin)),
    result.lossy && h("span", { class: "tag", title: "Invalid bytes are shown as \uFFFD" }, "not UTF-8"),
    result.lines.length === 0 && h("span", { class: "tag" }, "no matching lines"),
    h("span", { class: "language" }, result.language), dateOf(first),
    !isPatch(first) && blameLink(blameURL(origin.webURLs?.[first.repo], place, bestLine(result.lines)?.number ?? 0)), hostLinkOf(first, result.lines, origin));
  const card = h("article", { class: "card result" }, header, ...linesOf(result, origin, firstLines), alsoIn(result, origin, inHeader));
  (header.querySelector(".commit a") ?? title).classList.add("stop");
  openOnClick(card, title);
  return card;
}

/**
 * Whether a result is a patch, or a file at a past date.
 * @param {API.Result} result
 */
const isOld = ({ blob, locations: [first] }) => !blob || isPatch(first);

/**
 * A click on a line's text opens the file there. A drag or a double click selects text to copy, and opens nothing.
 * @param {HTMLElement} card
 * @param {HTMLElement} title takes the focus, so that Back returns to this card
 */
function openOnClick(card, title) {
  let opening = 0;
  card.addEventListener("mousedown", () => clearTimeout(opening));
  card.addEventListener("click", (event) => {
    const link = event.target instanceof Element && event.target.closest("code")?.parentElement?.querySelector("a");
    if (!link || event.detail > 1 || !getSelection()?.isCollapsed) return;
    title.focus({ preventScroll: true });
    const byMouse = event instanceof PointerEvent && event.pointerType === "mouse";
    if (event.ctrlKey || event.metaKey) window.open(link.href);
    else opening = setTimeout(() => card.isConnected && navigate(link.href), byMouse ? doubleClickMS : 0);
  });
}

/**
 * The line at which a result opens: its definition, or else the first with the most different matches.
 * @param {API.Line[]} lines
 */
const bestLine = (lines) => lines.find((line) => line.definition) ?? lines.toSorted((a, b) => differentMatches(b) - differentMatches(a)).at(0);

/** @param {API.Line} line */
function differentMatches({ text, ranges }) {
  const bytes = new TextEncoder().encode(text);
  return new Set(ranges.map(([start, end]) => new TextDecoder().decode(bytes.subarray(start, end)).toLowerCase())).size;
}

/**
 * @param {API.Location} location
 * @param {API.Line[]} lines
 * @param {Origin} origin
 */
function hostLinkOf(location, lines, origin) {
  const pattern = origin.webURLs?.[location.repo];
  return isPatch(location) ? commitLabel(pattern, location) : hostLink(hostURL(pattern, placeOf(location, origin.snapshot), bestLine(lines)?.number ?? 0));
}

/**
 * Spur keeps no old files, so the path of one leads to the file as it is now.
 * @param {API.Location} location
 * @param {API.Result} result
 * @param {Origin} origin
 */
function titleOf(location, result, { snapshot }) {
  if (!isOld(result)) return pathLink(location, matchURL(placeOf(location, snapshot, result.blob), bestLine(result.lines)));
  return Object.assign(pathLink(location, fileURL({ ...placeOf(location, snapshot), commit: "" })), { title: "Open the file as it is now" });
}

/**
 * @param {import("./links.js").Place} place
 * @param {API.Line | undefined} line
 */
const matchURL = (place, line) => fileURL(place) + (line ? matchFragment(line) : "");

/**
 * Runs what a button on a card asks for, and shows a failure beside the button.
 * @param {string} label
 * @param {(button: HTMLButtonElement) => Promise<void>} action
 */
function moreButton(label, action) {
  /** @type {HTMLElement | undefined} */
  let failure;
  return button(label, "more", async (clicked) => {
    const title = /** @type {HTMLElement | null | undefined} */ (clicked.closest("article")?.querySelector(".stop"));
    failure?.remove();
    try {
      await action(clicked);
    } catch (error) {
      failure = refusalNotice(error, { retry: () => clicked.click() });
      clicked.after(failure);
    }
    // The focus went with the button. Put it back on the card, so that j and k go on from here.
    if (document.activeElement === document.body) title?.focus({ preventScroll: true });
  });
}

/** Says that a second search didn't find a result as it was. */
const changedNote = () => h("p", { class: "more" }, "This file has changed, or couldn't be searched just now. ", button("Search again", "link", retryView));

/**
 * @param {{path: string}} file
 * @param {string} href
 */
export function pathLink({ path }, href) {
  const nameStart = path.lastIndexOf("/") + 1;
  return h("a", { class: "path", href }, path.slice(0, nameStart), h("b", {}, path.slice(nameStart)));
}

/**
 * The matching lines, and a way to the rest.
 * @param {API.Result} result
 * @param {Origin} origin
 * @param {number} shown how many were asked for
 * @returns {HTMLElement[]}
 */
function linesOf(result, origin, shown) {
  const place = placeOf(result.locations[0], origin.snapshot, result.blob);
  const linkTo = (/** @type {number} */ number) => {
    if (isOld(result)) return "";
    const line = result.lines.find((line) => line.number === number);
    return line ? matchURL(place, line) : `${fileURL(place)}#L${number}`;
  };
  const code = codeBlock(rowsOf(result.lines), result.language, linkTo);
  if (!result.more_lines) return [code];
  if (shown === mostLines && isOld(result)) return [code, origin.exporting.link("Export all, for the rest", "more")];
  if (shown === mostLines) return [code, h("a", { class: "more", href: matchURL(place, result.lines.at(-1)) }, "Open the file for the rest")];

  /** @param {HTMLButtonElement} more */
  const open = async (more) => {
    const whole = await withMoreLines(result, origin);
    if (!whole) return more.replaceWith(changedNote());
    more.closest("article")?.classList.add("opened");
    code.remove();
    more.replaceWith(...linesOf(whole, origin, mostLines));
  };
  const more = moreButton("Show more matching lines", open);
  openers.set(more, () => open(more));
  return [code, more];
}

/**
 * What each button for more lines or places does.
 * @type {WeakMap<Element, () => Promise<void>>}
 */
const openers = new WeakMap();

/**
 * Opens the results that the reader had opened. If that fails, the result keeps its button.
 * @param {Element} view
 * @param {import("./position.js").Position} position
 */
export async function reopen(view, { opened = [], unfolded = [], lengthened = [] }) {
  const cards = view.querySelectorAll(".result");
  for (const i of unfolded) cards[i]?.querySelector(".also")?.setAttribute("open", "");
  const forLines = opened.map((i) => cards[i]?.querySelector(":scope > button.more"));
  const forPlaces = lengthened.map((i) => cards[i]?.querySelector(".also > button.more"));
  for (const more of [...forLines, ...forPlaces]) {
    if (more) await openers.get(more)?.().catch(() => {});
  }
}

/**
 * Searches again, in just this file. If the snapshot has expired, it finds the file only if that hasn't changed.
 * @param {API.Result} result
 * @param {Origin} origin
 */
async function withMoreLines(result, { request, snapshot }) {
  const [{ repo, path, date }] = result.locations;
  const inRepo = await editQuery(request.query, { require: qualifier("repo", parentOf(repo)) });
  const inRef = inRepo.selects_refs ? await editQuery(inRepo.query, { require: refFilter(refOf(repo)) }) : inRepo;
  let { query } = await editQuery(inRef.query, { require: exactPath(path) });
  if (inRef.history && date) {
    // A path has many patches, and few of them in one second.
    const next = new Date(Date.parse(date) + 1000).toISOString().replace(".000", "");
    for (const bound of [`after:${date}`, `before:${next}`]) ({ query } = await editQuery(query, { require: bound }));
  }
  const { answer: page } = await atOrAfter(snapshot, (at) => search({ ...request, query, cursor: "", snapshot: at, max_lines: mostLines }));
  const found = page.results.find(({ blob }) => blob === result.blob);
  return found && { ...found, locations: result.locations };
}

/**
 * The lines with their context, each row once, though contexts overlap.
 * @param {API.Line[]} lines
 */
export function rowsOf(lines) {
  if (lines.some(({ number }) => !number)) return lines.map(({ text, ranges, offset, truncated }) => ({ number: 0, text, ranges, truncated, cut: offset > 0 }));
  const matching = new Map(lines.map(({ sign, number, text, ranges, offset, truncated }) => [`${sign}${number}`, { sign, number, text, ranges, truncated, cut: offset > 0 }]));
  /** @type {Map<string, import("./code.js").Row>} */
  const rows = new Map();
  for (const { sign, number, text, before = [], after = [] } of lines) {
    [...before, text, ...after].forEach((text, i) => {
      const at = number - before.length + i;
      rows.set(`${sign}${at}`, matching.get(`${sign}${at}`) ?? { sign, number: at, text, truncated: new TextEncoder().encode(text).length >= fullContextBytes });
    });
  }
  return [...rows.values()];
}

/** @type {(a: API.Location, b: API.Location) => boolean} */
const samePlace = (a, b) => a.repo === b.repo && a.path === b.path && a.path_base64 === b.path_base64 && (!isPatch(a) || a.commit === b.commit);

/**
 * Groups the locations that are one path in several refs of a repository.
 * @param {API.Location[]} locations
 */
const byFile = (locations) => [...Map.groupBy(locations, (at) => `${parentOf(at.repo)}:${isPatch(at) && at.commit}:${toBytes(at.path, at.path_base64)}`).values()];

/**
 * @param {API.Location[]} copies one of byFile's groups
 * @param {API.Result} result
 * @param {Origin} origin
 */
function placeRow(copies, result, origin) {
  const [first] = copies;
  return h("li", {}, h("span", { class: "repo" }, parentOf(first.repo)), titleOf(first, result, origin), refLinks(copies, result, origin), dateOf(first), hostLinkOf(first, result.lines, origin));
}

/**
 * Links to one file in each of its refs. A search of default branches alone needs none.
 * @param {API.Location[]} locations
 * @param {API.Result} result
 * @param {Origin} origin
 */
function refLinks(locations, { blob, lines }, origin) {
  if (!origin.selectsRefs && !locations.some(({ repo }) => refOf(repo))) return undefined;
  const links = locations.toSorted((a, b) => compareRefs(refOf(a.repo), refOf(b.repo)))
    .map((location) => h("a", { href: matchURL(placeOf(location, origin.snapshot, blob), bestLine(lines)) }, refLabel(refOf(location.repo))));
  return h("span", { class: "refs" }, ...links);
}

/**
 * Says in a word how a location differs from the header's.
 * @param {API.Location} location
 * @param {API.Location} first
 */
function briefly({ repo }, first) {
  const isOtherRef = parentOf(repo) === parentOf(first.repo) && refOf(repo);
  return isOtherRef ? shortRef(refOf(repo)) : parentOf(repo);
}

/**
 * The other places with identical content, folded away.
 * @param {API.Result} result
 * @param {Origin} origin
 * @param {API.Location[]} inHeader
 * @returns {HTMLDetailsElement | undefined}
 */
function alsoIn(result, origin, inHeader) {
  const { blob, lines, locations, more_locations: more } = result;
  const others = locations.filter((location) => !inHeader.some((named) => samePlace(named, location)));
  if (others.length === 0) return undefined;
  const number = more ? `more than ${others.length} other places` : count(others.length, "other place");
  const details = h("details", { class: "also" },
    h("summary", {}, `Also in ${number}`, h("span", {}, [...new Set(others.map((other) => briefly(other, locations[0])))].slice(0, 3).join(", "))),
    h("ul", {}, ...byFile(others).map((copies) => placeRow(copies, result, origin))));
  if (more && locations.length >= mostLocations) details.append(origin.exporting.link("Export all, for every place", "more"));
  else if (more) {
    /** @param {HTMLButtonElement} clicked */
    const lengthen = async (clicked) => {
      const page = await search({ ...origin.request, context: 0, max_locations: mostLocations });
      // The card's own place is no longer the first if the reader has lost access to it.
      const found = page.results.find((other) => other.blob === blob && samePlace(other.locations[0], locations[0]));
      const longer = found && alsoIn({ ...found, lines }, { ...origin, webURLs: page.web_urls }, inHeader);
      if (!longer) return clicked.replaceWith(changedNote());
      longer.classList.add("lengthened");
      details.replaceWith(Object.assign(longer, { open: details.open }));
    };
    const morePlaces = moreButton("Show more places", lengthen);
    openers.set(morePlaces, () => lengthen(morePlaces));
    details.append(morePlaces);
  }
  return details;
}
