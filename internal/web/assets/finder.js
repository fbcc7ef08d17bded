// Finds a file of one repository by a part of its path. The index does the finding, so a repository may have millions.
import { atOrAfter, search, timeoutMS } from "./api.js";
import { fill, h } from "./dom.js";
import { fileURL, placeOf } from "./links.js";
import { menu } from "./menu.js";
import { gapNotices, gapsOf, movedOnNotice, refusalNotice } from "./notices.js";
import { escapeRegex } from "./query.js";
import { scopeOf } from "./refs.js";
import { pathLink } from "./result.js";
import { hasNewerCommit } from "./source.js";
import { latestOnly, typingPause } from "./tasks.js";

/** @typedef {import("./links.js").Place} Place */

// More than this, and typing on is quicker than reading.
const mostFiles = 20;
// The shortest paths are chosen from this many of the server's best.
const candidates = 100;

/**
 * A button, and the list that it opens.
 * @param {Place} place gives the repository or ref, and the snapshot
 */
export function fileFinder(place) {
  const begin = latestOnly();
  const update = async () => {
    const signal = begin();
    const { typed, line } = parse(input.value);
    /** @type {(links: HTMLElement[], ...notes: import("./dom.js").Child[]) => void} */
    const show = (links, ...notes) => {
      if (signal.aborted) return;
      fill(list, ...links.map((link) => h("li", {}, link)));
      fill(note, ...notes);
      list.ariaBusy = null;
    };
    if (!typed) return show([], "Type parts of a path, or some of its letters in order. End with :12 for that line.");
    list.ariaBusy = "true";
    try {
      await typingPause(signal);
      const { files, page } = await findFiles(place, typed, signal);
      if (place.commit && (await hasNewerCommit(place, page.snapshot, signal))) return show([], movedOnNotice());
      const links = files.slice(0, mostFiles).map((file) => pathLink(file, fileURL(file.place) + (line ? `#L${line}` : "")));
      const more = files.length > mostFiles || page.cursor !== "";
      const none = files.length === 0 && gapsOf(page).length === 0;
      show(links, more && "More files match. Type more of the path.", none && "No file has that in its path.", ...gapNotices(page, update));
    } catch (error) {
      show([], refusalNotice(error, { retry: update }));
    }
  };
  const { panel, input, list, note } = menu("finder", "Find a file", { opened: update, typed: update });
  const opener = h("button", { type: "button", class: "tool find", popovertarget: "finder", "aria-label": "Find a file", title: "Find a file (t)" }, h("span", {}, "Find a file"));
  return h("div", {}, opener, panel);
}

/**
 * Takes a path as a compiler or a shell writes it: ./cmd/main.go:12:5, or cmd/*.go.
 * @param {string} text
 */
function parse(text) {
  const [, path = "", line] = /^(?:\.\/)?(.*?)(?::(\d+)(?::\d+)?)?:?$/s.exec(text.trim()) ?? [];
  return { typed: path.replaceAll("*", " ").trim(), line };
}

/**
 * What the typed words may mean, the likeliest first. A reading is the regexes that a path must match. It is
 * skipped once enough files are found, which for loose letters is one, since those make the shards read every path.
 * @param {string} typed
 */
function readings(typed) {
  const words = typed.split(/\s+/);
  const last = words[words.length - 1];
  const others = words.slice(0, -1).map(literal);
  return [
    { regexes: [...others, `${literal(`/${last}`)}(\\.${inName})?\\z`], enough: mostFiles }, // the name, but for its extension
    { regexes: [...others, `${literal(last)}${inName}\\z`], enough: mostFiles }, // a part of the name
    { regexes: [...others, literal(last)], enough: mostFiles }, // a part of the path
    { regexes: [...others, `${letters(last, inName)}${inName}\\z`], enough: 1 }, // letters of the name
    { regexes: words.map((word) => letters(word, ".*")), enough: 1 }, // letters of the path
  ];
}

const inName = "[^\\/]*";

/**
 * A slash in front also stands for the path's start.
 * @param {string} word
 */
const literal = (word) => escapeRegex(word).replace(/^(\\\/)+/, "(^|\\/)");

/** @type {(word: string, gap: string) => string} */
const letters = (word, gap) => [...word].map(escapeRegex).join(gap);

/**
 * Returns the files, best first, and the last page that it asked for. It asks for none after one that has a gap.
 * @param {Place} place
 * @param {string} typed
 * @param {AbortSignal} signal
 */
async function findFiles({ repo, snapshot = "" }, typed, signal) {
  /** @type {Map<string, {path: string, place: Place}>} */
  const files = new Map();
  /** @type {API.SearchResponse[]} */
  const pages = [];
  for (const { regexes, enough } of readings(typed)) {
    if (files.size >= enough) break;
    const query = [scopeOf(repo), ...regexes.map((regex) => `path:/${regex}/`)].join(" ");
    const request = { query, limit: candidates, max_locations: mostFiles, timeout_ms: timeoutMS };
    const { answer: page } = await atOrAfter(pages.at(-1)?.snapshot ?? snapshot, (at) => search({ ...request, snapshot: at }, signal));
    pages.push(page);
    const found = page.results.flatMap(({ blob, locations }) => locations.map((at) => ({ path: at.path, place: placeOf(at, page.snapshot, blob) })));
    // A file that an earlier reading found keeps its place in the map.
    for (const file of found.toSorted((a, b) => a.path.length - b.path.length)) files.set(file.place.bytes, file);
    if (gapsOf(page).length > 0) break;
  }
  return { files: [...files.values()], page: pages[pages.length - 1] };
}
