// A user's own tokens, for scripts and agents.
import { call } from "./api.js";
import { button, fill, h, tableOf } from "./dom.js";
import { notice, refusalNotice } from "./notices.js";
import { signInView } from "./signin.js";

const endpoint = "me/tokens";

/** @type {import("./main.js").View} */
export async function tokensView(request) {
  if (!request.session.name) return signInView(request);
  const { signal } = request;
  const list = h("div", { class: "card" });
  const outcome = h("div", {});

  async function showList() {
    /** @type {API.TokenList} */
    const { tokens } = JSON.parse((await call(endpoint, { signal })).body);
    const rows = tokens.toSorted((a, b) => a.expires.localeCompare(b.expires)).map(({ id, label, expires }) =>
      [label ?? "Made by the admin", new Date(expires).toLocaleString("en"), button("Revoke", "link", () => change(() => revoke(id)))]);
    fill(list, rows.length > 0 ? tableOf(["Label", "Expires", "Action"], rows) : h("p", {}, "You have no tokens."));
  }

  /** @param {() => Promise<HTMLElement>} action returns what to say of it */
  async function change(action) {
    fill(outcome);
    try {
      outcome.append(await action());
      await showList();
    } catch (error) {
      outcome.append(refusalNotice(error, { title: "That didn't work", serversHint: true }));
    }
  }

  /** @param {string} id */
  async function revoke(id) {
    await call(endpoint, { method: "DELETE", json: { id }, signal });
    return notice("info", "The token is revoked");
  }

  const label = h("input", { id: "label", required: "", maxlength: "60", autocomplete: "off" });
  const days = h("input", { id: "days", type: "number", required: "", min: "1", max: "90", value: "30" });
  async function create() {
    if (!form.reportValidity()) return h("span", {});
    const { token } = JSON.parse((await call(endpoint, { method: "POST", json: { label: label.value, days: days.valueAsNumber }, signal })).body);
    label.value = "";
    return notice("info", "Copy your token now. It won't be shown again", h("code", { class: "new-token" }, token));
  }
  const make = button("Make a token", "primary", () => change(create));
  const form = h("form", {}, h("label", {}, "What it is for ", label), h("label", {}, "Days ", days), make);
  form.addEventListener("keydown", (event) => event.key === "Enter" && event.target !== make && make.click());

  await showList();
  const content = h("div", { class: "status tokens" }, h("div", { class: "bar" }, h("h1", {}, "Your tokens")),
    h("p", {}, "A token lets a script or an agent read all that you can. It can change nothing."), form, outcome, h("section", {}, list));
  return { title: "Your tokens", content, focus: label };
}
