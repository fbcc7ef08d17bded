// When a file last changed, who changed its lines, and the order by date.
import { button, h } from "./dom.js";
import { hostURL, navigate, searchURL } from "./links.js";

/**
 * The day is in UTC, as after: and before: take it.
 * @param {API.Location} location
 */
export function dateOf({ date, mainline }) {
  return !!date && h("time", { datetime: date, title: `${mainline === undefined ? "Last changed" : "Changed"} ${date.replace("T", " ").replace("Z", " UTC")}` }, date.slice(0, 10));
}

// What a host's address of a file has, and what that of its blame has instead: GitHub and GitLab, Gitea, Bitbucket, Gitiles, and Azure DevOps.
const blameForms = [
  ["/blob/{commit}/", "/blame/{commit}/"], ["/src/commit/{commit}/", "/blame/commit/{commit}/"],
  ["/src/{commit}/{path}#lines-", "/annotate/{commit}/{path}#lines-"], ["/+/{commit}/", "/+blame/{commit}/"],
  ["&_a=contents", "&_a=blame"],
];

/**
 * Like hostURL, for the host's blame. It is "" for a host whose form isn't known.
 * @param {string | undefined} pattern
 * @param {import("./links.js").Place} place
 * @param {number} line
 */
export function blameURL(pattern = "", place, line, last = line) {
  const form = blameForms.find(([ofFile]) => pattern.includes(ofFile));
  return form ? hostURL(pattern, place, line, last, (whole) => whole.replace(form[0], form[1]).replace(/\?(plain=1|display=source)(?=#|$)/, "")) : "";
}

/** @param {string} href */
export function blameLink(href) {
  if (!URL.canParse(href)) return undefined;
  return h("a", { class: "blame", href, target: "_blank", rel: "noreferrer", title: "See who last changed this line, on the code host" }, "Blame");
}

/**
 * @param {string} query
 * @param {boolean} isOn
 */
export function newestFirstButton(query, isOn) {
  const toggle = button("Newest first", "newest", () => navigate(searchURL(query, { sort: isOn ? "best" : "updated" })));
  toggle.ariaPressed = String(isOn);
  return toggle;
}
