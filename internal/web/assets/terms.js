// Adds qualifiers to a query and takes them out. The query stays the only state of a search.

// Roughly the server's terms: enough to keep a quoted phrase or a regex in one piece.
const term = /(?:-?[a-z]+:)?(?:"(?:\\.|[^"\\])*"|\/(?:\\.|[^/\\])+\/)(?!\S)|\S+/g;

/** @param {string} query */
const terms = (query) => /** @type {string[]} */ (query.match(term) ?? []);

/**
 * The qualifiers that stand alone in a query, and so can be removed.
 * @param {string} query
 */
export function filtersOf(query) {
  return terms(query).filter((t, i, all) => {
    const joined = ["OR", "NOT", "AND"].includes(all[i - 1]) || ["OR", "AND"].includes(all[i + 1]);
    return /^-?(lang|language|repo|org|user|path|is):[^:]/.test(t) && !t.endsWith(")") && !joined;
  });
}

/**
 * Writes a qualifier whose value is taken as it stands.
 * @param {string} name
 * @param {string} value
 */
export function qualifier(name, value) {
  return /^[\w.+#-][\w./+#-]*$/.test(value) ? `${name}:${value}` : `${name}:"${value.replace(/["\\]/g, "\\$&")}"`;
}

/**
 * @param {string} query
 * @param {string} filter
 */
export function withFilter(query, filter) {
  if (hasTerm(query, filter)) return query;
  // AND binds tighter than OR, so the filter would otherwise apply to the last branch only.
  const grouped = hasOuterOr(query) ? `( ${query} )` : query;
  return `${grouped} ${filter}`.trim();
}

/**
 * Counts only the spaced parentheses that withFilter writes. A needless further pair does no harm.
 * @param {string} query
 */
function hasOuterOr(query) {
  let depth = 0;
  return terms(query).some((t) => {
    if (t === "(") depth++;
    else if (/\)/.test(t) && depth > 0) depth--;
    return depth === 0 && /^OR($|\()/.test(t);
  });
}

/**
 * @param {string} query
 * @param {string} filter
 */
export const withoutTerm = (query, filter) => terms(query).filter((t) => t !== filter).join(" ");

/**
 * @param {string} query
 * @param {string} wanted
 */
export const hasTerm = (query, wanted) => terms(query).includes(wanted);
