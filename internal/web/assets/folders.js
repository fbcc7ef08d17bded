// The tree of folders beside a file. A folder is listed when it is first opened.
import { atOrAfter, call } from "./api.js";
import { count, fill, h } from "./dom.js";
import { fileURL, foldersAbove, placeQuery, toBytes } from "./links.js";
import { movedOnNotice, refusalNotice } from "./notices.js";
import { remark, reveal } from "./panes.js";

/** @typedef {import("./links.js").Place} Place */

/**
 * Lists a folder at its snapshot, or as it is now if that has expired. Folders come first.
 * @param {Place} asked
 * @param {AbortSignal} [signal]
 */
export async function listFolder({ repo, bytes, snapshot = "" }, signal) {
  const { answer } = await atOrAfter(snapshot, (at) => call(`tree?${placeQuery({ repo, bytes, snapshot: at })}`, { signal }));
  /** @type {API.Tree} */
  const tree = JSON.parse(answer.body);
  const place = { repo, bytes, snapshot: answer.headers.get("Spur-Snapshot") ?? "", commit: tree.commit };
  const entries = tree.entries.toSorted((a, b) => b.type.localeCompare(a.type))
    .map(({ name, name_base64, type }) => ({ name, type, place: { ...place, bytes: (bytes && `${bytes}/`) + toBytes(name, name_base64) } }));
  return { place, entries, truncated: tree.truncated };
}

/**
 * A row of the tree. `reach` opens the folders from it to the file that is shown, and marks that.
 * @typedef {{element: HTMLElement, reach: () => unknown}} Row
 */

/**
 * What the rows of one tree share: the path of the file that is shown, and how to list a folder.
 * @typedef {{path: string, list: (folder: Place) => ReturnType<typeof listFolder>}} Tree
 */

/**
 * The entries of a folder, as a list.
 * @param {Place} place
 * @param {Tree} tree
 * @returns {Row & {load: () => unknown}}
 */
function entriesOf(place, tree) {
  const element = h("ul", {});
  /** @type {Map<string, Row>} */
  const rows = new Map();
  /** @type {Promise<void> | undefined} */
  let loaded;

  const ask = async () => {
    fill(element, h("li", { class: "loading" }, remark("Loading…")));
    try {
      const { place: listed, entries, truncated } = await tree.list(place);
      if (listed.commit !== place.commit) return void fill(element, h("li", {}, movedOnNotice()));
      for (const { name, type, place: child } of entries) rows.set(child.bytes, (type === "folder" ? folderRow : fileRow)(name, child, tree));
      const rest = truncated && h("li", {}, remark(`Only the first ${count(entries.length, "entry", "entries")} are listed. “Find a file” reaches the others.`));
      fill(element, ...[...rows.values()].map((row) => row.element), rest);
    } catch (error) {
      loaded = undefined;
      fill(element, h("li", {}, refusalNotice(error, { retry: reach })));
    }
  };
  const load = () => (loaded ??= ask());

  const reach = async () => {
    await load();
    const depth = place.bytes ? place.bytes.split("/").length : 0;
    rows.get(tree.path.split("/", depth + 1).join("/"))?.reach();
  };
  return { element, load, reach };
}

/** @type {(name: string, place: Place, tree: Tree) => Row} */
function folderRow(name, place, tree) {
  const entries = entriesOf(place, tree);
  const details = h("details", {}, h("summary", { title: name }, name), entries.element);
  details.firstChild?.addEventListener("click", entries.load);
  const reach = () => {
    details.open = true;
    entries.reach();
  };
  return { element: h("li", {}, details), reach };
}

/** @type {(name: string, place: Place) => Row} */
function fileRow(name, place) {
  const link = h("a", { href: fileURL(place), title: name }, h("span", {}, name));
  const reach = () => {
    link.ariaCurrent = "page";
    reveal(link.firstElementChild);
  };
  return { element: h("li", {}, link), reach };
}

// Java's paths are this deep. A path may have 2,000 folders, which must not be asked for at once.
const mostAhead = 12;

/**
 * Asks for all the folders above a file at once, where the tree would ask for each in turn.
 * It returns a listFolder that uses each of those answers the first time.
 * @param {Place} file
 */
function listingAhead(file) {
  const folders = ["", ...foldersAbove(file.bytes).map((folder) => folder.slice(0, -1))].slice(0, mostAhead);
  const answers = new Map(folders.map((bytes) => [bytes, listFolder({ ...file, bytes })]));
  for (const answer of answers.values()) answer.catch(() => answers.clear()); // A second try must not meet the first one's failures.
  return (/** @type {Place} */ folder) => {
    const answer = answers.get(folder.bytes) ?? listFolder(folder);
    answers.delete(folder.bytes);
    return answer;
  };
}

/**
 * The last file's tree. The next file of that repository and snapshot takes it over, with the folders that the reader opened.
 * It holds nothing that they can no longer read, since the server has just given them that file.
 * @type {{key: string, tree: Tree, root: Row, scroll: ScrollToOptions} | undefined}
 */
let kept;

/**
 * Fills a sheet's body with the tree, open as far as a file.
 * @param {HTMLElement} body
 * @param {Place} file
 */
export function showFolders(body, file) {
  const key = JSON.stringify([file.repo, file.snapshot, file.commit]);
  if (kept?.key !== key) {
    const tree = { path: file.bytes, list: listingAhead(file) };
    kept = { key, tree, root: entriesOf({ ...file, bytes: "" }, tree), scroll: {} };
  }
  const { tree, root, scroll } = kept;
  tree.path = file.bytes;
  fill(body, root.element);
  body.scrollTo(scroll);
  body.addEventListener("scroll", () => Object.assign(scroll, { left: body.scrollLeft, top: body.scrollTop }));
  body.querySelector("[aria-current]")?.removeAttribute("aria-current");
  root.reach();
}
