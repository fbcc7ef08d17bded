// The results of type:diff: the commit that made a patch, and the control that turns to the history.
import { button, h } from "./dom.js";
import { hostURL, navigate, searchURL, toBytes } from "./links.js";

/** @param {API.Location} location */
export const isPatch = ({ mainline }) => mainline !== undefined;

// Where a host's address of a file leaves that of its repository, and how that of a commit goes on. api.WebURL.CommitLink has the same.
const commitForms = [
  ["/blob/{commit}/", "/commit/{commit}"], ["/src/commit/{commit}/", "/commit/{commit}"], ["/src/{commit}/{path}#lines-", "/commits/{commit}"],
  ["/browse/{path}?at={commit}", "/commits/{commit}"], ["/+/{commit}/", "/+/{commit}%5E%21"], ["?path=/{path}&version=GC{commit}", "/commit/{commit}"],
];

/**
 * The link to a patch's commit on the code host. A host whose form isn't known shows the file at that commit.
 * @param {string | undefined} pattern a repository's web_url
 * @param {API.Location} location
 */
export function commitURL(pattern = "", { repo, commit, path, path_base64 }) {
  const form = commitForms.find(([ofFile]) => pattern.includes(ofFile));
  return hostURL(form ? pattern.slice(0, pattern.lastIndexOf(form[0])) + form[1] : pattern, { repo, commit, bytes: toBytes(path, path_base64) }, 0);
}

/**
 * @param {string | undefined} pattern
 * @param {API.Location} location
 */
export function commitLabel(pattern, location) {
  const href = commitURL(pattern, location);
  const id = location.commit.slice(0, 10);
  return h("span", { class: "commit" },
    !location.mainline && h("span", { class: "tag", title: "The commit came with a merge, and has that merge's date" }, "merged branch"),
    URL.canParse(href) ? h("a", { href, target: "_blank", rel: "noreferrer", title: `See commit ${location.commit} on the code host` }, id) : h("code", { title: location.commit }, id));
}

/**
 * @param {string} query
 * @param {boolean} isOn
 */
export function historyButton(query, isOn) {
  const toggle = button("History", "history", () => navigate(searchURL(query, { type: isOn ? "file" : "diff" })));
  toggle.ariaPressed = String(isOn);
  toggle.title = "Search the lines that commits added and removed";
  return toggle;
}
