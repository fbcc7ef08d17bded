// Says plainly what went wrong, or what an answer lacks. That there are more results is neither.
import { Refusal } from "./api.js";
import { button, count, duration, h } from "./dom.js";
import { retryView, suggestionURL } from "./links.js";

/**
 * @param {"info" | "warning" | "error"} level
 * @param {string} title
 * @param {import("./dom.js").Child[]} detail
 */
export function notice(level, title, ...detail) {
  return h("div", { class: `notice ${level}`, role: level === "error" ? "alert" : "status" }, h("strong", {}, title), h("p", {}, ...detail));
}

/**
 * The page's words for each refusal. A hint here replaces one that the API writes for programs.
 * @type {Map<string, {title: string, hint?: string}>}
 */
const wording = new Map([
  ["invalid_query", { title: "This query isn't valid" }],
  ["too_broad", { title: "This query is too broad" }],
  ["too_many_refs", { title: "This query selects too many branches and tags" }],
  ["too_many_repos", { title: "This query selects too many repositories" }],
  ["not_found", { title: "Not found", hint: "It may have been moved or deleted, or you may not have access to it." }],
  ["unauthenticated", { title: "You aren't signed in", hint: "Sign in with a current token." }],
  ["forbidden", { title: "You aren't allowed to see this", hint: "Sign in as someone who is." }],
  ["snapshot_expired", { title: "These results have expired", hint: "Results last a few minutes. Trying again loads the current ones." }],
  ["rate_limited", { title: "Too many requests" }],
  ["too_large", { title: "This is too large to show" }],
  ["unavailable", { title: "Spur is unavailable" }],
]);

export const signInLink = () => h("a", { href: "/signin" }, "Sign in");

/** @param {string | undefined} query */
const suggestionLink = (query) => !!query && h("span", { class: "suggestion" }, "Search for ", h("a", { href: suggestionURL(query) }, h("code", {}, query)));

/** For a list beside a file, whose snapshot has expired. */
export const movedOnNotice = () =>
  notice("warning", "The repository has a newer commit", "The one on the screen is no longer indexed, so its files can't be listed. ", button("Show the newest", "link", retryView));

export const slowNotice = () => notice("warning", "The server hasn't answered yet", "Still waiting. ", button("Try again", "link", retryView));

/**
 * @param {unknown} error
 * @param {{retry?: () => unknown, title?: string, serversHint?: boolean}} [options] retry repeats what failed, if that is less than the whole view.
 *   serversHint says that the server wrote its hint for people.
 */
export function refusalNotice(error, { retry = retryView, title, serversHint } = {}) {
  if (!(error instanceof Refusal)) return notice("error", title ?? "Something went wrong", `${error} `, button("Try again", "link", retry));
  const words = wording.get(error.code);
  const sentence = error.message.replace(/^[a-z](?=[a-z]* )/, (first) => first.toUpperCase()).replace(/\.?$/, ". ");
  const hint = serversHint ? error.hint : words?.hint ?? error.hint;
  const element = notice("error", title ?? words?.title ?? "This can't be shown",
    error.code !== "snapshot_expired" && sentence, h("span", { class: "hint" }, hint), suggestionLink(error.suggestion));
  if (["unavailable", "rate_limited"].includes(error.code)) element.append(button("Try again", "link", retry));
  if (error.code === "snapshot_expired") element.append(button("Try again", "link", retryView));
  const signedOut = !!document.querySelector('#account a[href="/signin"]');
  const needsSignIn = ["unauthenticated", "forbidden"].includes(error.code) || (error.code === "not_found" && signedOut);
  if (needsSignIn && location.pathname !== "/signin") element.append(signInLink());
  return element;
}

// What these leave out is a click away.
const pagingReasons = ["limit", "lines", "locations"];
const wordedReasons = ["shards_missing", "budget", "oversized_files", "damaged", "access_lost", "history", "withheld"];

/**
 * The reasons why matches may be missing for good. One that the page doesn't know is among them.
 * @param {API.Coverage} answer
 */
export const gapsOf = ({ partial_reasons: reasons }) => (reasons ?? []).filter((reason) => !pagingReasons.includes(reason));

/**
 * @param {API.Coverage} answer
 * @param {"search" | "export"} job
 * @param {() => unknown} again
 */
export function coverageNotices(answer, job, again) {
  const { shards, hint, suggestion, oversized_files: oversized = 0, withheld = [], lag, stale } = answer;
  const gaps = gapsOf(answer);
  const stopped = gaps.includes("budget");
  const unknown = gaps.filter((reason) => !wordedReasons.includes(reason));
  const againButton = () => button(job === "search" ? "Search again" : "Export again", "link", again);
  return [
    shards.missing > 0 &&
      notice("warning", `${shards.missing.toLocaleString("en")} of ${count(shards.total, "shard")} didn't answer`,
        "Part of the index is out of reach, so matches are missing. Those that were found are right. ", againButton()),
    stopped && notice("warning", `The ${job} stopped early`, "Some matches may be missing. ", hint, suggestionLink(suggestion)),
    gaps.includes("damaged") && damageNotice(answer.damaged ?? [], answer.damaged_repos),
    gaps.includes("history") && notice("warning", "Some histories are left out",
      `The history of ${someOf(withheld, withheld.length) || "some repositories"} is searched once it has been pushed. It is new, or its branch was rewritten. `, againButton()),
    gaps.includes("withheld") && notice("warning", "Some code is withheld",
      `Code of ${someOf(withheld, withheld.length) || "some repositories"} is searched once its source vouches for it. An admin can tell what it waits for. `, againButton()),
    noHistoryNotice(answer),
    gaps.includes("access_lost") && notice("warning", "A repository was left out", "It was deleted, or closed to you, while the results were read. ", againButton()),
    unknown.length > 0 && notice("warning", "Some matches may be missing", `The server gave this reason: ${unknown.join(", ")}. `, againButton()),
    !stopped && !!(hint || suggestion) && notice("info", "Hint", hint, suggestionLink(suggestion)),
    oversized > 0 && notice("info", `${count(oversized, "file is", "files are")} too large to search`, "A file over 100 MiB is found by its path only, and symbol: finds only the first 262,144 definitions of a file."),
    ...lagNotices(lag),
    !!stale && staleNotice(stale),
  ];
}

/** @param {API.Coverage} answer */
function noHistoryNotice({ with_history: searched, without_history: others = 0 }) {
  if (searched === 0) return notice("warning", "No history was searched", "No repository in scope has a history that you can read.");
  const mostCounted = 10000;
  return others > 0 && notice("warning", `${others >= mostCounted ? "At least " : ""}${count(others, "repository wasn't", "repositories weren't")} searched`,
    `${others === 1 ? "It has" : "They have"} no history that you can read.`);
}

/**
 * The notices for a query that the page wrote, about a commit that it names. So hints and lag don't apply.
 * @param {Pick<API.Coverage, "partial_reasons" | "shards">} answer
 * @param {() => unknown} again
 */
export function gapNotices(answer, again) {
  const noLag = { repos: 0, max_seconds: 0, behind: [] };
  return coverageNotices({ ...answer, hint: undefined, suggestion: undefined, lag: noLag, stale: undefined }, "search", again);
}

/**
 * Lists the first few names, and counts the rest.
 * @param {string[]} names
 * @param {number} total
 */
function someOf(names, total) {
  const named = names.slice(0, 5);
  return named.join(", ") + (total > named.length ? `, and ${count(total - named.length, "other")}` : "");
}

/**
 * @param {string[]} names
 * @param {number} total
 */
export function damageNotice(names, total = names.length) {
  return notice("warning", "Damaged repositories are left out",
    `Spur has lost part of its copy of ${someOf(names, total) || "some repositories"}, and shows no matches from there. An admin can repair that with a full push.`);
}

/**
 * An earlier snapshot, such as the one that Back returns to, also lacks pushes that are searchable by now.
 * @param {API.Lag} lag
 */
function lagNotices({ repos, behind, newer = 0 }) {
  const waiting = repos - newer;
  const newerNames = behind.filter((one) => one.newer).map(({ repo }) => repo);
  const waitingNames = behind.filter((one) => !one.newer).map(({ repo, seconds }) => `${repo} (${duration(seconds)})`);
  /** @type {(names: string[], total: number) => string} */
  const origin = (names, total) => `Results come from an earlier commit of ${names.length > 0 ? someOf(names, total) : count(total, "repository", "repositories")}.`;
  return [
    newer > 0 && notice("info", "Newer results exist", origin(newerNames, newer), " ", button("Show the newest", "link", retryView)),
    waiting > 0 && notice("info", `Recent pushes to ${count(waiting, "repository", "repositories")} aren't searchable yet`, origin(waitingNames, waiting)),
  ];
}

/** @param {API.Lag} stale */
export function staleNotice({ repos, behind }) {
  const names = behind.map(({ repo, seconds }) => `${repo} (${duration(seconds)})`);
  return notice("warning", `${count(repos, "repository is", "repositories are")} stale`,
    `Spur hasn't followed the source of ${someOf(names, repos)}, so recent changes may be missing. An admin can see why in the status.`);
}
