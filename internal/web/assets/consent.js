// Asks the user whether a program may read as them.
import { call } from "./api.js";
import { button, fill, h } from "./dom.js";
import { refusalNotice } from "./notices.js";
import { signInView } from "./signin.js";

/** @type {import("./main.js").View} */
export async function consentView(request) {
  const { params, session, signal } = request;
  if (!session.byProvider) return signInView(request);
  /** @type {(allow: boolean) => Promise<API.Consent>} */
  const ask = async (allow) => JSON.parse((await call("consent", { method: "POST", json: { query: `${params}`, allow }, signal })).body);
  const { client, redirect, url: denied } = await ask(false);
  const problem = h("div", {});
  /** @type {() => Promise<void>} */
  const allow = () => ask(true).then(({ url }) => location.replace(url), (error) => fill(problem, refusalNotice(error, { title: "That didn't work", serversHint: true, retry: allow })));
  // The server allows plain HTTP only on loopback.
  const where = redirect.startsWith("http:") ? "on this computer" : `at ${redirect}`;
  const content = h("div", { class: "card signin consent" }, h("h1", {}, "Let a program read as you?"),
    h("p", {}, `A program ${where} calls itself `, h("strong", {}, client), `. It asks to search and read all the code that ${session.label} can, for 30 days.`),
    h("p", {}, "Allow it only if you have just asked it to sign in. You can revoke it under Tokens."),
    problem, button("Allow", "primary", allow), button("Deny", "deny", () => location.replace(denied)));
  return { title: "Let a program read as you?", content };
}
