// Says plainly what went wrong, or what an answer lacks. That there are more results is neither.
import { Refusal } from "./api.js";
import { button, count, duration, h } from "./dom.js";
import { navigate } from "./links.js";

/**
 * @param {"info" | "warning" | "error"} level
 * @param {string} title
 * @param {import("./dom.js").Child[]} detail
 */
export function notice(level, title, ...detail) {
  return h("div", { class: `notice ${level}`, role: level === "error" ? "alert" : "status" }, h("strong", {}, title), h("p", {}, ...detail));
}

const titles = new Map([
  ["invalid_query", "This query isn't valid"],
  ["too_broad", "This query is too broad"],
  ["not_found", "Not found"],
  ["unauthenticated", "You aren't signed in"],
  ["forbidden", "You aren't allowed to see this"],
  ["snapshot_expired", "These results have expired"],
  ["rate_limited", "Too many requests"],
  ["too_large", "This is too large to show"],
  ["unavailable", "Spur is unavailable"],
]);

const again = (/** @type {string} */ label) => button(label, "link", () => navigate(location.href));

/** @param {unknown} error */
export function refusalNotice(error) {
  if (!(error instanceof Refusal)) return notice("error", "Something went wrong", String(error));
  const sentence = error.message.replace(/^./, (first) => first.toUpperCase()).replace(/\.?$/, ". ");
  const element = notice("error", titles.get(error.code) ?? "This can't be shown", sentence, h("span", { class: "hint" }, error.hint));
  if (["unavailable", "rate_limited", "snapshot_expired"].includes(error.code)) element.append(again("Try again"));
  const needsSignIn = ["unauthenticated", "forbidden"].includes(error.code) && location.pathname !== "/signin";
  if (needsSignIn) element.append(h("a", { href: "/signin" }, "Sign in"));
  return element;
}

/** @param {API.SearchResponse} page */
export function pageNotices({ shards, partial_reasons: reasons, hint, oversized_files: oversized = 0, lag }) {
  const stopped = reasons.includes("budget");
  return [
    shards.missing > 0 &&
      notice("warning", `${shards.missing.toLocaleString("en")} of ${count(shards.total, "shard")} didn't answer`,
        "Matches on them are missing. What is shown is right. ", again("Search again")),
    stopped && notice("warning", "The search stopped early", "Some matches may be missing. ", hint),
    !stopped && !!hint && notice("info", "Hint", hint),
    oversized > 0 && notice("info", `${count(oversized, "file is", "files are")} too large to search`, "A file over 100 MiB is found by its path only."),
    lag.repos > 0 && lagNotice(lag),
  ];
}

/** @param {API.Lag} lag */
function lagNotice({ repos, behind }) {
  const named = behind.slice(0, 5).map(({ repo, seconds }) => `${repo} (${duration(seconds)})`);
  const others = repos > named.length ? `, and ${count(repos - named.length, "other")}` : "";
  return notice("info", `Recent pushes to ${count(repos, "repository", "repositories")} aren't searchable yet`,
    `Results come from an earlier commit of ${named.join(", ")}${others}.`);
}
