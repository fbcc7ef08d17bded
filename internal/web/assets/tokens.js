// A user's own tokens, for scripts and agents.
import { call } from "./api.js";
import { button, fill, h, submitButton, tableOf } from "./dom.js";
import { notice, refusalNotice } from "./notices.js";
import { signInView } from "./signin.js";

const endpoint = "me/tokens";

/** @type {import("./main.js").View} */
export async function tokensView(request) {
  if (!request.session.name) return signInView(request);
  const { signal } = request;
  const list = h("div", { class: "card" });
  const outcome = h("div", {});
  // A secret is shown only once, so nothing but leaving the view removes it.
  const secrets = h("div", {});

  async function showList() {
    /** @type {API.TokenList} */
    const { tokens } = JSON.parse((await call(endpoint, { signal })).body);
    const rows = tokens.toSorted((a, b) => a.expires.localeCompare(b.expires)).map(({ id, label, expires }) =>
      [label ?? "Made by the admin", new Date(expires).toLocaleString("en"), button("Revoke", "link", () => revoke(id))]);
    fill(list, rows.length > 0 ? tableOf(["Label", "Expires", "Action"], rows) : h("p", {}, "You have no tokens."));
  }

  /** @type {(error: unknown, retry: () => unknown) => void} */
  const showFailure = (error, retry) => fill(outcome, refusalNotice(error, { title: "That didn't work", serversHint: true, retry }));

  /** @type {() => Promise<void>} */
  const updateList = () => showList().catch((error) => fill(list, refusalNotice(error, { retry: updateList })));

  /** @param {string} id */
  async function revoke(id) {
    try {
      await call(endpoint, { method: "DELETE", json: { id }, signal });
    } catch (error) {
      showFailure(error, () => revoke(id));
      return;
    }
    fill(outcome, notice("info", "The token is revoked"));
    await updateList();
  }

  const label = h("input", { id: "label", required: "", maxlength: "60", autocomplete: "off" });
  const days = h("input", { id: "days", type: "number", required: "", min: "1", max: "90", value: "30" });
  async function create() {
    try {
      const { token } = JSON.parse((await call(endpoint, { method: "POST", json: { label: label.value, days: days.valueAsNumber }, signal })).body);
      secrets.prepend(notice("info", "Copy your token now. It won't be shown again", `${label.value}: `, h("code", { class: "new-token" }, token)));
    } catch (error) {
      showFailure(error, () => make.click());
      return;
    }
    label.value = "";
    fill(outcome);
    await updateList();
  }
  const make = submitButton("Make a token", "primary", create);
  const form = h("form", {}, h("label", {}, "What it is for ", label), h("label", {}, "Days ", days), make);

  await showList();
  const content = h("div", { class: "status tokens" }, h("div", { class: "bar" }, h("h1", {}, "Your tokens")),
    h("p", {}, "A token lets a script or an agent read all that you can. It can change nothing."), form, secrets, outcome, h("section", {}, list));
  return { title: "Your tokens", content, focus: label };
}
