// Branches and tags. The API gives each a long name, such as acme/api:refs/tags/v1, and the default branch its repository's own.
import { call } from "./api.js";
import { h } from "./dom.js";
import { qualifier } from "./query.js";

/**
 * The ref is "" for the default branch. Neither part can hold a colon.
 * @param {string} name
 */
export function splitName(name) {
  const [parent, ref = ""] = name.split(":");
  return { parent, ref };
}

/** @param {string} name */
export const parentOf = (name) => splitName(name).parent;

/** @param {string} name */
export const refOf = (name) => splitName(name).ref;

/** @param {string} ref */
export const shortRef = (ref) => ref.replace(/^refs\/(heads|tags)\//, "");

/** @param {string} ref */
const isTag = (ref) => ref.startsWith("refs/tags/");

/**
 * Selects one ref. It has the whole name, since a branch and a tag may share a short one.
 * @param {string} ref
 */
export const refFilter = (ref) => qualifier("ref", ref || "HEAD");

/**
 * The terms that confine a search to a repository's default branch, or to one of its refs.
 * @param {string} name
 */
export function scopeOf(name) {
  const { parent, ref } = splitName(name);
  return ref ? `${qualifier("repo", parent)} ${refFilter(ref)}` : qualifier("repo", parent);
}

/**
 * @param {string} repo a plain name
 * @param {AbortSignal} [signal]
 * @returns {Promise<API.RefList>}
 */
export async function listRefs(repo, signal) {
  return JSON.parse((await call(`refs?${new URLSearchParams({ repo })}`, { signal })).body);
}

const byVersion = new Intl.Collator("en", { numeric: true });

/**
 * The default branch comes first, then the branches by name, and then the tags from the highest version down.
 * @param {string} a
 * @param {string} b
 */
export const compareRefs = (a, b) => (isTag(a) && isTag(b) ? byVersion.compare(b, a) : byVersion.compare(a, b));

/**
 * A ref's short name, after a sign of its kind.
 * @param {string} ref
 */
export function refLabel(ref, defaultName = "default branch") {
  const kind = isTag(ref) ? "tag" : "branch";
  return h("span", { class: "ref", title: ref || "The default branch" },
    h("i", { class: `${kind}-sign`, role: "img", "aria-label": kind }), ref ? shortRef(ref) : defaultName);
}
