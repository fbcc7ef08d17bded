// Signing in and out. A token is exchanged for a cookie at once, and is never stored here.
import { call } from "./api.js";
import { button, fill, h } from "./dom.js";
import { refusalNotice } from "./notices.js";

/** @returns {Promise<API.Session>} */
export async function currentSession() {
  try {
    return await (await call("session")).json();
  } catch {
    // An expired cookie has now been cleared. Any other fault shows in the view's own request.
    return { user: "", admin: false };
  }
}

/** @param {string} token */
const signIn = (token) => call("session", { method: "POST", json: { token } });

/** Signs in from a link that ends in #token=, and first takes the token out of the address and the history. */
export async function signInFromLink() {
  if (!location.hash.startsWith("#token=")) return;
  const token = location.hash.slice("#token=".length);
  history.replaceState(null, "", location.pathname + location.search);
  await signIn(decodeURIComponent(token));
}

/** @param {API.Session} session */
export function accountLinks({ user, admin }) {
  if (!user && !admin) return [h("a", { href: "/signin" }, "Sign in")];
  const signOut = button("Sign out", "link", async () => {
    await call("session", { method: "DELETE" });
    // Loading the page again drops every result that it holds.
    location.assign("/");
  });
  return [admin && h("a", { href: "/status" }, "Status"), h("span", { class: "user" }, admin ? "admin" : user), signOut];
}

/** @type {import("./main.js").View} */
export async function signInView({ previous }) {
  const token = h("input", { id: "token", type: "password", required: "", autocomplete: "off" });
  const problem = h("div", {});
  const form = h("form", { class: "card signin" }, h("h1", {}, "Sign in"),
    h("p", {}, "Paste a Spur token, or a JWT from your code host. Without one you can search public repositories."),
    h("label", { for: "token" }, "Token"), token, problem, h("button", { class: "primary" }, "Sign in"));
  form.addEventListener("submit", async (event) => {
    event.preventDefault();
    try {
      await signIn(token.value.trim());
      location.replace(previous.startsWith("/signin") ? "/" : previous);
    } catch (error) {
      fill(problem, refusalNotice(error));
    }
  });
  return { title: "Sign in", content: form, focus: token };
}
