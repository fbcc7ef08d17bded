// The repositories that the reader may read, a page at a time.
import { call } from "./api.js";
import { h } from "./dom.js";
import { navigate, searchURL, treeURL } from "./links.js";

const pageSize = "200";

/** @type {import("./main.js").View} */
export async function reposView({ params, session, signal }) {
  const owner = params.get("owner") ?? "";
  const asked = new URLSearchParams({ owner, cursor: params.get("cursor") ?? "", limit: pageSize });
  /** @type {API.RepoList} */
  const { repos, cursor } = JSON.parse((await call(`readable?${asked}`, { signal })).body);

  const input = h("input", { id: "owner", value: owner, autocapitalize: "off", spellcheck: "false", enterkeyhint: "go" });
  const form = h("form", { class: "chooser" }, h("label", { for: "owner" }, "Owner"), input);
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    navigate(`/repos?${new URLSearchParams({ owner: input.value.trim() })}`);
  });
  const title = session.name ? "Repositories that you can read" : "Public repositories";
  const next = cursor && h("li", {}, h("a", { class: "stop next", href: `/repos?${new URLSearchParams({ owner, cursor })}` }, "Next page"));
  const content = h("div", { class: "browse" }, h("div", { class: "bar" }, h("h1", {}, title), form),
    repos.length > 0 ? h("ul", { class: "card tree" }, ...repos.map(repoRow), next) : h("p", { class: "empty" }, "There are none here."));
  return { title, content };
}

/** @param {API.Repo} repo */
function repoRow(repo) {
  const tags = [!repo.public && "private", repo.fork && "fork", repo.archived && "archived", !repo.indexed_commit && "not indexed", repo.damaged && "damaged", repo.stale && "stale"];
  const topics = repo.topics?.map((topic) => h("a", { class: "tag", href: searchURL(`topic:${topic}`), title: `Search all with the topic ${topic}` }, topic));
  return h("li", {}, h("a", { class: "stop folder", href: treeURL({ repo: repo.name, bytes: "" }) }, repo.name,
    ...tags.map((tag) => tag && h("span", { class: "tag" }, tag))), topics !== undefined && h("p", { class: "topics" }, ...topics));
}
