// A name's definitions and uses, as links beside the file that has it.
import { excerpt } from "./code.js";
import { count, fill, h } from "./dom.js";
import { fileURL, matchFragment, placeOf, readable, searchURL } from "./links.js";
import { gapNotices, gapsOf, notice, refusalNotice } from "./notices.js";
import { remark, sheet } from "./panes.js";
import { exactPath, qualifier, usesTerm } from "./query.js";
import { parentOf, scopeOf } from "./refs.js";
import { askAbout, failureNotice, hasNewerCommit } from "./source.js";
import { findUses, usesQuery } from "./uses.js";
import { byteLength } from "./words.js";

/**
 * @typedef {import("./source.js").Source} Source
 * @typedef {import("./links.js").Place} Place
 * @typedef {import("./words.js").Word} Word
 * @typedef {API.DefinitionList & {newer: boolean}} Found `newer` says that they are of a later commit than the one on the screen
 */

// Further definitions are folded away, so that the uses stay in sight.
const firstCandidates = 5;

/**
 * @param {Source} source
 * @param {Word} word
 * @param {AbortSignal} signal
 * @returns {Promise<Found>}
 */
export async function findDefinitions(source, { line, offset }, signal) {
  /** @type {API.DefinitionList} */
  const found = await askAbout(source, "definitions", { line: `${line}`, offset: `${offset}` }, signal);
  return { ...found, newer: await hasNewerCommit(source, found.snapshot, signal) };
}

/** @type {(source: Source, place: Place) => boolean} */
const isSameRepo = (source, { repo }) => repo.toLowerCase() === source.repo.toLowerCase();

/** @type {(source: Source, place: Place) => boolean} */
export const isSameFile = (source, place) => isSameRepo(source, place) && place.bytes === source.bytes;

/**
 * A link within the file is only a fragment, so that following it loads nothing.
 * @type {(source: Source, place: Place, fragment: string) => string}
 */
const linkTo = (source, place, fragment) => (isSameFile(source, place) ? fragment : fileURL(place) + fragment);

/**
 * The sheet for one word. `defined` resolves once its definitions are shown, and `used` once its uses are, with those in this file.
 * Neither rejects, since the sheet shows what fails.
 * @param {Source} source
 * @param {Word} word
 * @param {Promise<Found>} asked
 * @param {{close: () => void, retry: () => unknown, signal: AbortSignal}} controls
 */
export function nameSheet(source, word, asked, { close, retry, signal }) {
  const title = h("h2", { tabindex: "-1" }, h("code", {}, word.text));
  const { element, body } = sheet("followed", title, close);
  const loading = h("div", { class: "loading" }, remark("Searching…"));
  fill(body, loading);

  const showDefinitions = async () => {
    try {
      const found = await asked;
      if (found.name) {
        fill(title, h("code", {}, found.name));
        if (found.newer) loading.before(notice("info", "These are of a newer commit", "The one on the screen is no longer indexed. This file is the same in both."));
        loading.before(definitionsPart(source, found, retry));
        return found;
      }
      fill(body, remark("Spur finds no name here. It follows those in code, outside comments and strings, in the languages that have an outline. ",
        h("a", { class: "stop", href: searchURL(`${scopeOf(source.repo)} ${qualifier("content", word.text)}`) }, "Search for this word")));
    } catch (error) {
      if (!signal.aborted) fill(body, failureNotice(error, retry));
    }
    return undefined;
  };

  const showUses = async () => {
    const found = await defined;
    if (!found) return [];
    try {
      const uses = await findUses(source, found, signal);
      loading.replaceWith(usesPart(source, found.name, uses, retry));
      return uses.here.results.filter(({ blob }) => blob === source.blob).flatMap(({ lines }) => lines);
    } catch (error) {
      if (!signal.aborted) loading.replaceWith(h("section", { class: "uses" }, h("h3", {}, "Uses"), refusalNotice(error, { retry })));
      return [];
    }
  };
  const defined = showDefinitions();
  return { element, title, defined, used: showUses() };
}

/**
 * @param {Source} source
 * @param {API.DefinitionList} found
 * @param {() => unknown} retry
 */
function definitionsPart(source, found, retry) {
  const { name, definitions, sure, snapshot } = found;
  const rows = definitions.map((definition) => {
    const place = placeOf(definition, snapshot);
    const line = { number: definition.line, text: definition.text, offset: 0, ranges: rangesOfName(definition.text, name) };
    return fileRows(source, place, [line]);
  });
  const more = found.partial_reasons.includes("limit");
  const all = (more || rows.length === 0) && h("a", { class: "further", href: searchURL(qualifier("symbol", name)) }, "Search everywhere for definitions");
  const lessLikely = rows.slice(firstCandidates);
  const folded = lessLikely.length > 0 && h("details", {}, h("summary", { class: "stop" }, `${lessLikely.length} less likely`), ...lessLikely);
  return h("section", { class: "definitions" },
    h("h3", {}, sure || rows.length === 0 ? "Definition" : "Best match", rows.length > 1 && h("small", {}, `first of ${count(rows.length, "possible definition")}`)),
    ...gapNotices(found, retry),
    rows.length === 0 && remark(gapsOf(found).length > 0 ? "None in what could be searched." : "None found."),
    ...rows.slice(0, firstCandidates), folded, all);
}

/**
 * Where a defining line has its name, in bytes. A word that merely holds it, as Reader does Read, is passed over.
 * @param {string} text
 * @param {string} name
 * @returns {[number, number][]}
 */
function rangesOfName(text, name) {
  for (let at = text.indexOf(name); at >= 0; at = text.indexOf(name, at + 1)) {
    if (/[\p{L}\p{N}_]/u.test(text.charAt(at - 1) + text.charAt(at + name.length))) continue;
    const start = byteLength(text.slice(0, at));
    return [[start, start + byteLength(name)]];
  }
  return [];
}

/**
 * @param {Source} source
 * @param {string} name
 * @param {Awaited<ReturnType<typeof findUses>>} uses
 * @param {() => unknown} retry
 */
function usesPart(source, name, { here, pages, files }, retry) {
  const query = usesQuery(source, name);
  const rows = files.map(({ location, blob, lines, more_lines: more }) => fileRows(source, placeOf(location, here.snapshot, blob), lines,
    more && h("a", { class: "further stop", href: searchURL(`${query} ${exactPath(location.path)}`) }, "More in this file")));
  const total = files.reduce((sum, { lines }) => sum + lines.length, 0);
  const lacking = pages.find((page) => gapsOf(page).length > 0);
  // The page wrote these queries, so their only suggestion is for the files in a language that uses: skips.
  const skipped = pages.find((page) => page.suggestion);
  const whole = pages.every((page) => page.partial_reasons.length === 0);
  const otherRepos = `${usesTerm(name)} -${qualifier("repo", parentOf(source.repo))}`;
  return h("section", { class: "uses" },
    h("h3", {}, "Uses", total > 0 && h("small", {}, `${whole ? "" : "at least "}${count(total, "line")} in ${count(files.length, "file")}`)),
    ...(lacking ? gapNotices(lacking, retry) : []),
    skipped && remark(`${skipped.hint} `, h("a", { class: "stop", href: searchURL(skipped.suggestion ?? "") }, "Search for the word")),
    total === 0 && remark(lacking ? "None in what could be searched." : "None in this repository."),
    ...rows,
    !whole && h("a", { class: "further stop", href: searchURL(query) }, "All uses in this repository"),
    h("a", { class: "further stop", href: searchURL(otherRepos) }, "Search other repositories"));
}

/**
 * Some lines of one file, under its name.
 * @param {Source} source
 * @param {Place} place
 * @param {API.Line[]} lines
 * @param {import("./dom.js").Child} [more]
 */
function fileRows(source, place, lines, more) {
  // Each part of a path is a box, so that it wraps at its slashes.
  const name = (isSameFile(source, place) ? "This file" : readable(place.bytes)).split(/(?<=\/)/).map((part) => h("span", {}, part));
  return h("div", { class: "place" },
    h("h4", {}, !isSameRepo(source, place) && h("span", { class: "repo" }, parentOf(place.repo)), ...name),
    ...lines.map((line) => h("a", { class: "stop", href: linkTo(source, place, matchFragment(line)) }, h("span", {}, `${line.number}`), excerpt(line))),
    more);
}
