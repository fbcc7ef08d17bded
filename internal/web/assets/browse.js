// The file view and the folder view.
import { apiURL, atOrAfter, call, Refusal } from "./api.js";
import { blameLink, blameURL } from "./dates.js";
import { count, h, hostLink } from "./dom.js";
import { fileFinder } from "./finder.js";
import { listFolder } from "./folders.js";
import { chosen, fileLines } from "./lines.js";
import { fileURL, hostURL, parsePlace, placeQuery, readable, renameView, searchURL, shortBlob, treeURL } from "./links.js";
import { notice, refusalNotice } from "./notices.js";
import { refPicker } from "./picker.js";
import { measureBars } from "./position.js";
import { qualifier } from "./query.js";
import { fileReader } from "./reader.js";
import { listRefs, parentOf, scopeOf, shortRef, splitName } from "./refs.js";
import { hasNewerCommit, sourceQuery } from "./source.js";

/** @typedef {import("./links.js").Place} Place */

/**
 * Reads a file at its snapshot, or as it is now if that has expired.
 * @param {Place} place
 * @param {AbortSignal} signal
 */
async function readFile({ repo, bytes, snapshot = "" }, signal) {
  const { answer } = await atOrAfter(snapshot, (at) => call(`file?${placeQuery({ repo, bytes, snapshot: at })}`, { signal }));
  return answer;
}

/**
 * The place that a view is to show: its URL's, as the reader saw it if they are returning.
 * @param {Parameters<import("./main.js").View>[0]} request
 * @returns {Place}
 */
function askedPlace({ params, snapshot, seen }) {
  const linked = parsePlace(params);
  return { ...linked, ...(linked.commit ? {} : seen), snapshot: snapshot ?? linked.snapshot };
}

/**
 * Whether a place wasn't found because its branch has become the default, which has the repository's plain name.
 * @param {Place} place
 * @param {unknown} error
 * @param {AbortSignal} signal
 */
async function becameDefault({ repo }, error, signal) {
  const { parent, ref } = splitName(repo);
  if (!ref || !(error instanceof Refusal) || error.code !== "not_found") return false;
  const listed = await listRefs(parent, signal).catch(() => undefined);
  return !!listed?.branch && ref === `refs/heads/${listed.branch}`;
}

/**
 * Moves a view's request, and its URL, from a branch's long name to the plain one. It drops the snapshot, at which that name was another branch's.
 * @param {Parameters<import("./main.js").View>[0]} request
 * @param {(place: Place) => string} urlOf
 */
function inDefaultBranch(request, urlOf) {
  request.signal.throwIfAborted();
  const linked = parsePlace(request.params);
  history.replaceState(history.state, "", urlOf({ ...linked, repo: parentOf(linked.repo), snapshot: "" }) + location.hash);
  return { ...request, params: new URLSearchParams(location.search), snapshot: undefined };
}

const short = (/** @type {string} */ commit) => (/^[0-9a-f]{40,}$/.test(commit) ? commit.slice(0, 8) : commit);

/**
 * A repository's name in a title, with its ref.
 * @param {Place} place
 */
function titleOf({ repo }, path = "") {
  const { parent, ref } = splitName(repo);
  return ref ? `${parent}${path} at ${shortRef(ref)}` : parent + path;
}

/**
 * The ref, the breadcrumbs and the commit. The bar stays in sight, and so does a notice in it.
 * @param {Place} place
 * @param {(place: Place) => string} urlOf that of this kind of view
 * @param {{controls?: HTMLElement[], onHost?: HTMLElement}} own what this kind of view adds
 * @param {(HTMLElement | false)[]} warnings
 */
function heading(place, urlOf, { controls = [], onHost } = {}, ...warnings) {
  const parts = place.bytes ? place.bytes.split("/") : [];
  const crumbs = [parentOf(place.repo), ...parts.map(readable)].flatMap((name, i) =>
    i === parts.length ? [h("b", {}, name)] : [h("a", { href: treeURL({ ...place, bytes: parts.slice(0, i).join("/") }) }, name), h("i", {}, "/")]);
  const commit = !!place.commit && h("span", { class: "tag commit", title: `Commit ${place.commit}` }, short(place.commit));
  return h("div", { class: "bar" }, h("h1", { class: "crumbs" }, ...crumbs),
    h("div", { class: "controls" }, refPicker(place, urlOf), fileFinder(place), ...controls), onHost, commit, ...warnings);
}

/**
 * Says so if a link named another commit, unless the file is known to be the same.
 * @param {Place} asked
 * @param {Place} place
 * @param {import("./dom.js").Child[]} consequence
 */
function newerNotice(asked, place, ...consequence) {
  const same = !asked.commit || asked.commit === place.commit || (!!asked.blob && asked.blob === place.blob);
  return !same && notice("warning", "This is a newer commit than the link's", `Commit ${short(asked.commit ?? "")} is no longer indexed`, ...consequence);
}

/**
 * Says so in a view's bar if its snapshot, which came from a link, has a commit that has since been replaced.
 * @param {HTMLElement} bar
 * @param {Place} asked
 * @param {Place} place
 * @param {(place: Place) => string} urlOf
 * @param {AbortSignal} signal
 */
async function warnIfOlder(bar, asked, place, urlOf, signal) {
  if (asked.snapshot !== place.snapshot || !(await hasNewerCommit(place, "", signal).catch(() => false))) return;
  const newest = h("a", { href: urlOf({ repo: place.repo, bytes: place.bytes }) }, "Show the newest");
  bar.append(notice("info", "This is an older commit", "A later push has replaced it. ", newest));
  measureBars();
}

/** @type {import("./main.js").View} */
export async function treeView(request) {
  const { signal } = request;
  const asked = askedPlace(request);
  const title = titleOf(asked, `/${readable(asked.bytes)}`);
  const answer = await listFolder(asked, signal).catch((/** @type {unknown} */ error) => ({ error }));
  if ("error" in answer && (await becameDefault(asked, answer.error, signal))) return treeView(inDefaultBranch(request, treeURL));
  // Another ref may have the folder, so the way to those stays.
  if ("error" in answer) return { title, content: h("div", { class: "browse" }, heading(asked, treeURL), refusalNotice(answer.error)), failed: true };
  const { place, entries, truncated } = answer;
  const rows = entries.map(({ name, type, place: child }) =>
    h("li", {}, h("a", { class: `stop ${type}`, href: type === "folder" ? treeURL(child) : fileURL(child) }, name)));
  const everything = [scopeOf(place.repo), place.bytes && qualifier("path", `${readable(place.bytes)}/`)].join(" ").trim();
  const bar = heading(place, treeURL, {}, newerNotice(asked, place, "."));
  const content = h("div", { class: "browse" }, bar,
    truncated && notice("info", `Only the first ${count(rows.length, "entry", "entries")} are listed`, h("a", { href: searchURL(everything) }, "Search this folder"), " to find the others."),
    rows.length > 0 ? h("ul", { class: "card tree" }, ...rows) : h("p", { class: "empty" }, "There are no files here."));
  return { title, content, repo: place.repo, snapshot: place.snapshot, seen: { commit: place.commit }, shown: () => warnIfOlder(bar, asked, place, treeURL, signal) };
}

/** @type {import("./main.js").View} */
export async function fileView(request) {
  const { signal } = request;
  const asked = askedPlace(request);
  const name = readable(asked.bytes).replace(/^.*\//s, "");
  const title = `${name} · ${titleOf(asked)}`;
  const answer = await readFile(asked, signal).catch((/** @type {unknown} */ error) => ({ error }));
  if ("error" in answer && (await becameDefault(asked, answer.error, signal))) return fileView(inDefaultBranch(request, fileURL));
  // The refusal of a file that can't be shown, such as a binary one, still says where it is.
  const headers = "error" in answer ? answer.error instanceof Refusal && answer.error.headers : answer.headers;
  const header = (/** @type {string} */ key) => (headers && headers.get(key)) || "";
  const pattern = header("Spur-Web-Url");
  const snapshot = header("Spur-Snapshot") || asked.snapshot;
  const place = { ...asked, snapshot, commit: decodeURIComponent(header("Spur-Commit")), blob: shortBlob(header("Spur-Blob")) };
  const onHost = hostLink(hostURL(pattern, place, 0));
  if ("error" in answer) return { title, content: h("div", { class: "browse" }, heading(place, fileURL, { onHost }), refusalNotice(answer.error)), failed: true };
  if (answer.body === "") {
    const nothing = notice("info", "This is an empty file or a symbolic link", "Spur finds a link by its path, and doesn't keep what it points to.");
    return { title, repo: place.repo, content: h("div", { class: "browse" }, heading(place, fileURL, { onHost }, newerNotice(asked, place, ".")), nothing) };
  }

  const lines = answer.body.split("\n");
  if (lines.at(-1) === "") lines.pop();
  const source = { ...place, blob: header("Spur-Blob") };
  const rawURL = apiURL(`file?${sourceQuery(source)}`);
  const { from, to } = chosen();
  const linkedLines = from === to ? `line ${from}` : `lines ${from} to ${to}`;
  const asLinked = hostLink(hostURL(pattern, asked, from, to));
  const warning = newerNotice(asked, place, from ? `. What was ${linkedLines} may have moved, so nothing is marked. ` : ", so the file may differ. ", asLinked && "See it as it was on ", asLinked);
  const blame = blameLink(blameURL(pattern, place, 0));
  const shownLines = fileLines(lines, {
    extension: name.replace(/^.*\./s, ""), rawURL, outdated: !!warning,
    onMark: (choice) => {
      onHost?.setAttribute("href", hostURL(pattern, place, choice.from, choice.to));
      blame?.setAttribute("href", blameURL(pattern, place, choice.from, choice.to));
      reader.markLine(choice.from);
    },
    // Lines that are chosen here are of this commit, and the address must say so for whoever gets it.
    onChoice: () => {
      renameView(fileURL(place) + location.hash);
      if (warning) warning.remove();
      measureBars();
    },
  });
  const reader = fileReader(source, shownLines, signal);
  const card = h("article", { class: "card file" }, h("header", {}, h("span", { class: "language" }, count(lines.length, "line")),
    header("Spur-Lossy") === "true" && h("span", { class: "tag" }, "not UTF-8"),
    blame, h("a", { href: rawURL, target: "_blank" }, "Raw")), shownLines.element);
  const bar = heading(place, fileURL, { controls: [...reader.toggles, shownLines.chooser], onHost }, warning, shownLines.pastTheEnd);
  /** @type {import("./main.js").Page["followHash"]} */
  const followHash = (position) => {
    shownLines.followHash(position?.line);
    reader.restore(position);
  };
  // With the file's content in it, the address keeps its lines through commits that leave the file alone.
  const shown = () => {
    if (asked.commit === place.commit && !asked.blob) renameView(fileURL(place) + location.hash);
    warnIfOlder(bar, asked, place, fileURL, signal);
  };
  const content = h("div", { class: "browse" }, bar, h("div", { class: "reader" }, card, ...reader.parts));
  return { title, content, repo: place.repo, snapshot, seen: { commit: place.commit, blob: place.blob }, shown, followHash, followed: reader.followed };
}
