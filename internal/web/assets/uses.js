// Finds a name's uses in its repository, the nearest first.
import { search, timeoutMS } from "./api.js";
import { foldersAbove, readable } from "./links.js";
import { exactPath, inFolder, underFolder, usesTerm } from "./query.js";
import { scopeOf } from "./refs.js";

/** @typedef {import("./source.js").Source} Source */

// The pane shows this much. A link leads to a search for the rest.
const usesHere = { max_lines: 200 };
const usesElsewhere = { limit: 30, max_lines: 10, max_locations: 5 };
// Each folder above the file may take a search, and a path may have 2,000. Java's have about this many.
const mostFolders = 12;

/** @type {(source: Source, name: string) => string} */
export const usesQuery = ({ repo }, name) => `${usesTerm(name)} ${scopeOf(repo)}`;

/**
 * `here` is the answer for this file, `pages` are all the answers, and `files` is what to show of them.
 * @param {Source} source
 * @param {API.DefinitionList} found
 * @param {AbortSignal} signal
 */
export async function findUses(source, { name, snapshot }, signal) {
  /** @type {(paths: string, limits: object) => Promise<API.SearchResponse>} */
  const searchIn = (paths, limits) => search({ query: `${usesQuery(source, name)} ${paths}`, ...limits, snapshot, timeout_ms: timeoutMS }, signal);
  const path = readable(source.bytes);
  const thisFile = exactPath(path);
  const [here, elsewhere] = await Promise.all([searchIn(thisFile, usesHere), searchIn(`-${thisFile}`, usesElsewhere)]);
  const pages = [here, elsewhere];
  if (!elsewhere.cursor) return { here, pages, files: nearestFirst(path, pages) };

  // The server's order knows nothing of this file. So ever wider folders are searched, until one fills the pane.
  const folders = foldersAbove(path).reverse().slice(0, mostFolders);
  for (const paths of [inFolder(folders[0] ?? ""), ...folders.map(underFolder)]) {
    const page = await searchIn(`${paths} -${thisFile}`, usesElsewhere);
    pages.push(page);
    if (page.cursor) break;
  }
  return { here, pages, files: nearestFirst(path, pages).slice(0, 1 + usesElsewhere.limit) };
}

/**
 * The files of some answers, each once.
 * @param {string} path
 * @param {API.SearchResponse[]} pages
 */
function nearestFirst(path, pages) {
  const folders = foldersAbove(path);
  /** @param {string} other */
  const nearness = (other) => {
    const isBeside = foldersAbove(other).at(-1) === folders.at(-1);
    return folders.filter((folder) => other.startsWith(folder)).length + Number(isBeside);
  };
  const all = pages.flatMap(({ results }) => results).flatMap((result) => result.locations.map((location) => ({ location, ...result })));
  const byPath = new Map(all.map((file) => [file.location.path_base64 ?? file.location.path, file]));
  return [...byPath.values()].sort((a, b) => nearness(b.location.path) - nearness(a.location.path));
}
