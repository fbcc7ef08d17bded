// The sidebar: narrows a search by writing qualifiers into its query.
import { dialects } from "./dialects.js";
import { count, fill, h } from "./dom.js";
import { foldersAbove, navigate, searchURL } from "./links.js";
import { historyButton } from "./patches.js";
import { qualifier, underFolder } from "./query.js";
import { compareRefs, parentOf, refFilter, refLabel, refOf } from "./refs.js";
import { tallyText } from "./totals.js";
import { trendLink } from "./trend.js";
import { watchButton } from "./watches.js";

const maxChoices = 6;

/** @type {{title: string, name: string, example: string, values: (result: API.Result, active: string[]) => string[]}[]} */
const facets = [
  { title: "Language", name: "lang", example: "Another language", values: ({ language }) => [language] },
  { title: "Repository", name: "repo", example: "owner/name or owner/pay-*", values: ({ locations }) => locations.map(({ repo }) => parentOf(repo)) },
  { title: "Path", name: "path", example: "Folder or *.ext", values: ({ locations }, active) => locations.map(({ path }) => nextFolder(path, active)) },
];

const exclusions = [["vendored", "Vendored files"], ["generated", "Generated files"], ["fork", "Forks"], ["archived", "Archived repositories"]];

/**
 * A file has one language, one repository and one ref, so a second of those means either. So does a second topic.
 * @param {string} query
 * @param {string} filter
 */
const filterURL = (query, filter) => searchURL(query, /^(lang|repo|ref|topic):/.test(filter) ? { allow: filter } : { require: filter });

/**
 * @param {string} query
 * @param {string[]} active the filters that it has
 * @param {import("./query.js").Facets} narrowed
 * @param {{selectsRefs: boolean, inHistory: boolean, isPast: boolean, inTime?: import("./query.js").InTime}} scope If it selects refs, their counts come first. A history has none.
 * @param {HTMLElement | false} otherRepos a control that lists more repositories
 */
export function filterPanel(query, active, narrowed, { selectsRefs, inHistory, isPast, inTime }, otherRepos) {
  const chips = active.map((filter) => h("a", { class: "chip", href: searchURL(query, { remove: filter }), "aria-label": `Remove ${filter}`, title: `Remove ${filter}` }, filter));
  const choice = (/** @type {string} */ filter, /** @type {string} */ label, number = "") =>
    !active.includes(filter) && h("li", {}, h("a", { href: filterURL(query, filter), title: filter }, h("span", {}, label), h("small", {}, number)));
  /** @type {(name: string, value: string, number: string, others: string[]) => HTMLElement | false} */
  const facetChoice = (name, value, number, others) => {
    const chosen = new Map(Object.entries(narrowed[name]?.chosen ?? {})).get(value.toLowerCase());
    if (!chosen) return choice(name === "path" ? folderFilter(value, others) : qualifier(name, value), value, number);
    const link = { href: searchURL(query, { remove: chosen }), title: `Remove ${chosen}`, "aria-current": "true" };
    return h("li", {}, h("a", link, h("span", {}, value), h("small", {}, number)));
  };

  const lists = facets.map(() => h("ul", {}));
  const refList = h("ul", {});
  const refSection = h("section", { "data-filter": "ref", tabindex: "-1" }, h("h2", {}, "Branch or tag", h("span", { class: "unit" }, "files")),
    refList, typedFilter(query, "Branch or tag", "ref", "Name, v1.* or *"));
  const caveat = h("p", { class: "caveat" });
  const folded = h("details", {}, h("summary", {}, "Filters"), h("div", {}, caveat, selectsRefs && refSection,
    ...facets.map(({ title, name, example }, i) => h("section", { "data-filter": name, tabindex: "-1" }, h("h2", {}, title, h("span", { class: "unit" }, inHistory ? "patches" : "files")),
      lists[i], name === "repo" && otherRepos, typedFilter(query, title, name, example))),
    !selectsRefs && !inHistory && !isPast && refSection,
    inHistory && h("section", { "data-filter": "change", tabindex: "-1" }, h("h2", {}, "Only"), h("ul", {}, choice("is:mainline", "Mainline commits"))),
    h("section", { "data-filter": "topic", tabindex: "-1" }, h("h2", {}, "Topic"), typedFilter(query, "Topic", "topic", "A repository's topic")),
    h("section", { "data-filter": "is", tabindex: "-1" }, h("h2", {}, "Leave out"), h("ul", {}, ...exclusions.map(([kind, label]) => choice(`-is:${kind}`, label))))));
  folded.open = matchMedia("(width >= 800px)").matches;

  /**
   * Offers the commonest values: by the totals if there are any, and otherwise in the results loaded so far.
   * @param {API.Result[]} results
   * @param {boolean} complete there are no other results
   * @param {import("./totals.js").Totals} totals
   */
  const show = (results, complete, totals) => {
    const exact = complete && !results.some((result) => result.more_locations);
    fill(caveat, !exact && results.length > 0 && `${totals.all ? "Counts with + cover" : "Counts cover"} only the ${count(results.length, "file")} shown.`);
    // The totals come once, and filling the list again would drop the focus.
    if (totals.ref && !refList.hasChildNodes()) fill(refList, ...refChoices(query, totals.ref.groups));
    facets.forEach(({ name, values }, i) => {
      const counted = { lang: totals.lang, repo: totals.repo ?? totals.all }[name];
      const groups = counted?.groups.filter((group) => group.name) ?? [];
      const loaded = tally(results.flatMap((result) => values(result, active)));
      // A result names only the language of its first place.
      const allLoaded = exact && (name !== "lang" || results.every(({ locations }) => locations.length === 1));
      const asFiltered = name === "lang" ? withDialects : commonestFirst;
      const choices = choicesOf(asFiltered(groups), counted?.exact && groups.length > 0 ? [] : asFiltered(loaded), allLoaded);
      const names = loaded.map((group) => group.name);
      const focused = lists[i].querySelector(":focus")?.getAttribute("href");
      fill(lists[i], ...choices.map(({ value, number }) => facetChoice(name, value, number, names)));
      [...lists[i].querySelectorAll("a")].find((link) => link.getAttribute("href") === focused)?.focus({ preventScroll: true });
    });
  };
  const timeActions = !!inTime && h("div", { class: "actions" }, inTime.has_other_type && historyButton(query, inHistory), !!inTime.trend && trendLink(inTime.trend), watchButton(inTime.watch));
  // The chips stay in sight when the rest is folded away.
  const element = h("aside", { class: "filters", "aria-label": "Filters", tabindex: "-1" }, timeActions, chips.length > 0 && h("div", { class: "chips" }, ...chips), folded);
  // If the reader has just used the panel that this one replaces, the focus returns to the same part.
  const used = document.activeElement?.closest(".filters, [data-filter]");
  const samePart = [...folded.querySelectorAll("section")].find((part) => folded.open && part.dataset.filter === used?.getAttribute("data-filter"));
  return { element, show, focus: used ? samePart ?? element : undefined };
}

/**
 * Finds the files of one folder, named from the root. A glob is easier to read, but can't be quoted, and ignores case.
 * @param {string} folder
 * @param {string[]} folders all that have matches
 */
function folderFilter(folder, folders) {
  const hasTwin = folders.some((other) => other !== folder && other.toUpperCase().toLowerCase() === folder.toLowerCase());
  return /^[\w./-]+$/.test(folder) && !hasTwin ? folderGlob(folder) : underFolder(folder);
}

const folderGlob = (/** @type {string} */ folder) => `path:/${folder}**`;

/**
 * The folder of a path that lies just under the deepest one that is chosen, or "" if there is none.
 * @param {string} path
 * @param {string[]} active the query's filters
 */
function nextFolder(path, active) {
  const folders = foldersAbove(path);
  const deepest = folders.findLastIndex((folder) => active.includes(folderGlob(folder)) || active.includes(underFolder(folder)));
  return folders[deepest + 1] ?? "";
}

/** @typedef {API.Count["groups"]} Groups */

/** @param {Groups} groups */
const commonestFirst = (groups) => groups.toSorted((a, b) => b.files - a.files);

/**
 * @param {string[]} values
 * @returns {Groups}
 */
function tally(values) {
  /** @type {Map<string, number>} */
  const counts = new Map();
  for (const value of values) if (value) counts.set(value, (counts.get(value) ?? 0) + 1);
  return commonestFirst([...counts].map(([name, files]) => ({ name, files })));
}

/**
 * The commonest values of the totals, and then those of the loaded results. An estimate lacks the groups that are too small for its sample.
 * @param {Groups} counted
 * @param {Groups} loaded
 * @param {boolean} allLoaded
 */
function choicesOf(counted, loaded, allLoaded) {
  const numbers = new Map(loaded.map((group) => [group.name, tallyText(group) + (allLoaded ? "" : "+")]));
  for (const group of counted) numbers.set(group.name, tallyText(group));
  const offered = new Set([...counted.slice(0, maxChoices), ...loaded.slice(0, maxChoices)].map(({ name }) => name));
  return [...offered].map((value) => ({ value, number: numbers.get(value) ?? "" }));
}

/**
 * Counts each language as lang: finds it, with its dialects.
 * @param {Groups} languages
 */
function withDialects(languages) {
  return commonestFirst(languages.map(({ name }) => {
    const found = languages.filter((other) => (dialects.get(name) ?? [name]).includes(other.name));
    return { name, ...sumOf(found) };
  }));
}

/**
 * @param {API.Tally[]} parts
 * @returns {API.Tally}
 */
function sumOf(parts) {
  const sum = (/** @type {(part: API.Tally) => number} */ of) => parts.reduce((total, part) => total + of(part), 0);
  const isEstimate = parts.some(({ high }) => high !== undefined);
  return { files: sum(({ files }) => files), high: isEstimate ? sum(({ files, high }) => high ?? files) : undefined };
}

/**
 * Lists every selected ref, since those with no match answer "which releases are fixed?". Refs of one name in several repositories are one row.
 * @param {string} query
 * @param {Groups} groups
 */
function refChoices(query, groups) {
  const byRef = [...Map.groupBy(groups, ({ name }) => refOf(name))];
  return byRef.toSorted(([a], [b]) => compareRefs(a, b)).map(([ref, parts]) => {
    const total = sumOf(parts);
    const link = { href: searchURL(query, { require: refFilter(ref) }), class: total.files === 0 ? "none" : "" };
    return h("li", {}, h("a", link, refLabel(ref), h("small", {}, tallyText(total))));
  });
}

/**
 * @param {string} query
 * @param {string} title
 * @param {string} name
 * @param {string} example
 */
function typedFilter(query, title, name, example) {
  const input = h("input", { placeholder: example, "aria-label": title, required: "", autocapitalize: "off", spellcheck: "false" });
  const form = h("form", {}, input);
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    const value = input.value.trim();
    // A glob, a path's regex and a list of languages, are syntax, which quotes would turn into text.
    const isSyntax = /^[^\s"]+$/.test(value) && (["path", "ref", "repo"].includes(name) || (name === "lang" && value.includes(",")));
    if (value) navigate(filterURL(query, isSyntax ? `${name}:${value}` : qualifier(name, value)));
  });
  return form;
}
