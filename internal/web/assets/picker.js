// Leads from a file or a folder to the same path in another branch or tag.
import { fill, h } from "./dom.js";
import { menu } from "./menu.js";
import { refusalNotice } from "./notices.js";
import { compareRefs, listRefs, refLabel, shortRef, splitName } from "./refs.js";

/**
 * @typedef {import("./links.js").Place} Place
 * @typedef {{label: string, row: HTMLElement}} Choice
 */

/**
 * A button that names the ref in view, and its list. That is asked for each time it opens, so a view costs no request for it.
 * @param {Place} place
 * @param {(place: Place) => string} urlOf
 */
export function refPicker(place, urlOf) {
  const { parent, ref } = splitName(place.repo);
  /** @type {Choice[]} */
  let choices = [];

  const showMatches = () => {
    if (choices.length === 0) return;
    const found = matching(choices, input.value.trim());
    fill(list, ...found.map(({ row }) => row));
    if (choices.length === 1) fill(note, "Only the default branch is indexed. Others are pushed with --branch and --tag.");
    else fill(note, found.length === 0 && "No indexed branch or tag has that in its name.");
  };

  const load = async () => {
    choices = [];
    fill(list);
    fill(note, "Loading…");
    try {
      choices = choicesOf(await listRefs(parent), place, urlOf);
      showMatches();
    } catch (error) {
      fill(note, refusalNotice(error, { retry: load }));
    }
  };

  const { panel, input, list, note } = menu("refs", "Find a branch or tag", { opened: load, typed: showMatches });
  const opener = h("button", { type: "button", popovertarget: "refs", title: "Choose a branch or tag (w)" }, refLabel(ref));
  return h("div", { class: "picker" }, opener, panel);
}

/**
 * @param {API.RefList} listed
 * @param {Place} place
 * @param {(place: Place) => string} urlOf
 * @returns {Choice[]}
 */
function choicesOf({ branch, refs }, { repo, bytes }, urlOf) {
  const defaultName = branch || "HEAD";
  const all = [{ name: splitName(repo).parent, ref: "" }, ...refs.toSorted((a, b) => compareRefs(a.ref, b.ref))];
  return all.map(({ name, ref }) => {
    const link = h("a", { href: urlOf({ repo: name, bytes }) }, refLabel(ref, defaultName), !ref && h("span", { class: "tag" }, "default"));
    if (ref === splitName(repo).ref) link.ariaCurrent = "true";
    return { label: ref ? shortRef(ref) : defaultName, row: h("li", {}, link) };
  });
}

/**
 * A whole name goes first, so that Enter after v1.1 doesn't lead to v1.10.
 * @param {Choice[]} choices
 * @param {string} typed
 */
function matching(choices, typed) {
  const found = choices.filter(({ label }) => label.toLowerCase().includes(typed.toLowerCase()));
  return found.toSorted((a, b) => Number(b.label === typed) - Number(a.label === typed));
}
