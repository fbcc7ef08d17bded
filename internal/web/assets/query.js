// Edits a query. The server does that (edit.go), since only its parser knows where a term ends.
import { Refusal, request } from "./api.js";

/**
 * One change to a query. A filter is a qualifier with its value, such as lang:go. `allow` makes it
 * an alternative to the filters of its kind, and `require` a further condition.
 * @typedef {{require?: string, allow?: string, remove?: string, case?: string, sort?: string, type?: string, month?: string, end?: string}} Edit
 */

/**
 * @typedef {object} EditedQuery
 * @property {string} query
 * @property {string[]} filters those that can be removed
 * @property {boolean} exact_case
 * @property {boolean} newest_first
 * @property {boolean} history
 * @property {boolean} is_past
 * @property {string} [past_date]
 * @property {InTime} [in_time]
 * @property {boolean} selects_refs
 * @property {Facets} facets
 */

/**
 * Which of the buttons for a history, a trend and a watch would work, and with which queries.
 * @typedef {{has_other_type: boolean, trend: string, watch: string}} InTime
 */

/**
 * What a query has chosen among languages and among repositories. `chosen` maps each name, in lower case,
 * to its filter. `wider` is the query without those filters, and may be empty.
 * @typedef {Partial<Record<string, {chosen: Record<string, string>, wider: string}>>} Facets
 */

/**
 * @param {string} query
 * @param {Edit} edit
 * @param {AbortSignal} [signal]
 * @returns {Promise<EditedQuery>}
 */
export async function editQuery(query, edit, signal) {
  const { body } = await request(`/edit-query?${new URLSearchParams({ q: query, ...edit })}`, { signal });
  const answer = JSON.parse(body);
  if (answer.error) throw new Refusal(answer.error);
  return answer;
}

/**
 * The edit that a filter's link asks for.
 * @param {URLSearchParams} params
 * @returns {Edit | undefined}
 */
export function editOf(params) {
  const asked = [...params].find(([name]) => ["require", "allow", "remove", "case", "sort", "type", "month", "end"].includes(name));
  return asked && Object.fromEntries([asked]);
}

/**
 * Writes a qualifier whose value is taken as it stands.
 * @param {string} name
 * @param {string} value
 */
export function qualifier(name, value) {
  return /^[\w.+#-][\w./+#-]*$/.test(value) ? `${name}:${value}` : `${name}:${quoted(value)}`;
}

const quoted = (/** @type {string} */ value) => `"${value.replace(/["\\]/g, "\\$&")}"`;

/**
 * Without quotes, a name with a dot in it would be refused as a qualified one.
 * @param {string} name
 */
export const usesTerm = (name) => `uses:${/^\w+$/.test(name) ? name : quoted(name)}`;

/**
 * Writes any text as a part of a /regex/.
 * @param {string} text
 */
export const escapeRegex = (text) => text.replace(/[^\p{L}\w-]/gu, (c) => (/[./]/.test(c) ? `\\${c}` : `\\x{${c.codePointAt(0)?.toString(16)}}`));

/**
 * The term that finds one file.
 * @param {string} path
 */
export const exactPath = (path) => `path:/(?s-i)\\A${escapeRegex(path)}\\z/`;

/**
 * The term that finds the files of a folder and of all below it.
 * @param {string} folder with its last slash
 */
export const underFolder = (folder) => `path:/(?s-i)\\A${escapeRegex(folder)}/`;

/**
 * The term that finds a folder's own files.
 * @param {string} folder with its last slash, or "" for the root
 */
export const inFolder = (folder) => `path:/(?s-i)\\A${escapeRegex(folder)}[^\\/]*\\z/`;
