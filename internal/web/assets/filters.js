// The sidebar: narrows a search by writing qualifiers into its query.
import { h } from "./dom.js";
import { navigate, searchURL } from "./links.js";
import { filtersOf, qualifier, withFilter, withoutTerm } from "./terms.js";

const maxChoices = 6;

/** @type {{title: string, name: string, example: string, values: (result: API.Result) => string[]}[]} */
const facets = [
  { title: "Language", name: "lang", example: "Another language", values: ({ language }) => [language] },
  { title: "Repository", name: "repo", example: "owner/name", values: ({ locations }) => locations.map(({ repo }) => repo) },
  { title: "Path", name: "path", example: "Folder or *.ext", values: ({ locations }) => locations.map(({ path }) => path.slice(0, path.indexOf("/") + 1)) },
];

/**
 * @param {string} query
 * @param {API.Result[]} results those loaded so far, which the choices and their counts come from
 */
export function filterPanel(query, results) {
  const active = filtersOf(query);
  const chips = active.map((filter) => h("a", { class: "chip", href: searchURL(withoutTerm(query, filter)), "aria-label": `Remove ${filter}` }, filter));
  const choice = (/** @type {string} */ filter, /** @type {string} */ label, number = "") =>
    !active.includes(filter) && h("li", {}, h("a", { href: searchURL(withFilter(query, filter)), title: filter }, h("span", {}, label), h("small", {}, number)));

  const sections = facets.map(({ title, name, example, values }) => {
    const choices = tally(results.flatMap((result) => [...new Set(values(result))]));
    return h("section", { "data-filter": name }, h("h2", {}, title),
      h("ul", {}, ...choices.map(([value, n]) => choice(name === "path" ? folderFilter(value) : qualifier(name, value), value, String(n)))),
      typedFilter(query, title, name, example));
  });
  const exclusions = [["vendored", "Vendored files"], ["generated", "Generated files"], ["fork", "Forks"], ["archived", "Archived repositories"]];
  return [
    chips.length > 0 && h("div", { class: "chips" }, ...chips),
    ...sections,
    h("section", {}, h("h2", {}, "Leave out"), h("ul", {}, ...exclusions.map(([kind, label]) => choice(`-is:${kind}`, label)))),
  ];
}

/**
 * A glob anchors the folder at the root, but can't be quoted.
 * @param {string} folder
 */
const folderFilter = (folder) => (/^[\w.-]+\/$/.test(folder) ? `path:/${folder}**` : qualifier("path", folder));

/**
 * The commonest values, with their counts.
 * @param {string[]} values
 */
function tally(values) {
  /** @type {Map<string, number>} */
  const counts = new Map();
  for (const value of values) if (value) counts.set(value, (counts.get(value) ?? 0) + 1);
  return [...counts].sort((a, b) => b[1] - a[1]).slice(0, maxChoices);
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
    const isGlob = name === "path" && /^[^\s"]+$/.test(value);
    navigate(searchURL(withFilter(query, isGlob ? `path:${value}` : qualifier(name, value))));
  });
  return form;
}
