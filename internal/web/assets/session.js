// Who the page is signed in as. A token is exchanged for a cookie at once, and is never stored here.
// The cookie reads only together with the session's id, which is in localStorage: other ports of this host get the first, and not the second.
// All tabs share the cookie, so it can change or end at any time without this page doing anything.
import { expectSession, Refusal, request, requests, unavailable } from "./api.js";
import { button, byId, fill, h } from "./dom.js";
import { notice, signInLink } from "./notices.js";
import { recordSignIn, recordSignOut } from "./owners.js";
import { store, stored } from "./storage.js";

/**
 * @typedef {object} Session
 * @property {string} id "none" if no one is signed in
 * @property {string} name empty if no one is signed in
 * @property {string} label what the page calls the user, which others may be called too
 * @property {boolean} admin
 * @property {boolean} byProvider the user signed in there, and so can make tokens
 * @property {API.SignInOffer} [offer]
 * @property {boolean} required nothing is shown without a sign-in
 * @property {boolean} ended someone was signed in, and no longer is
 */

const endpoint = "/api/v1/session";
const idKey = "session";
const noSession = "none";
// A token can end while nobody touches the page. A tab that is in sight asks again after this long without a request.
const idleCheckMS = 10_000;

/** @type {Session | undefined} */
let current;
// There is a sign that the current session is over, so nothing is shown until the server has answered.
let inDoubt = false;
let onChange = () => {};
// Counts checks, so that a late answer can't replace a newer one.
let checksBegun = 0;
let checkShown = 0;
// A request that is in flight may be refused because of this tab's own sign-out, which will load the page again anyway.
let signingOut = false;

/**
 * Checks the session whenever it may have changed.
 * @param {() => void} changed must drop everything that the last session was shown
 */
export function watchSession(changed) {
  onChange = changed;
  const doubt = () => {
    if (signingOut || inDoubt) return;
    inDoubt = true;
    onChange();
  };
  // If the server can't be reached, the next request says so.
  const check = (ifUnknown = () => {}) => signingOut || checkSession().catch(ifUnknown);
  requests.addEventListener("unauthenticated", () => check(doubt));
  // Another tab has signed in or out, or has found that the session has ended.
  addEventListener("storage", () => current && current.id !== storedID() && doubt());
  document.addEventListener("visibilitychange", () => document.hidden || check());

  let idleTimer = 0;
  requests.addEventListener("sent", () => {
    clearTimeout(idleTimer);
    idleTimer = setTimeout(() => current?.name && !document.hidden && check(), idleCheckMS);
  });
}

/** Asks the server only the first time, and when in doubt. */
export const knownSession = async () => (current && !inDoubt ? current : checkSession());

/** What the server offers someone who isn't signed in. */
export const visitorSession = () => askSession(noSession);

/**
 * Asks the server who is signed in, and shows that. It fails if the server can't say.
 * @returns {Promise<Session>}
 */
export async function checkSession() {
  const check = ++checksBegun;
  const session = await askSession().catch((error) => {
    // Signing out works even if the server can't say who is signed in, as when the lease on permissions has ended.
    if (!current && storedID() !== noSession) fill(byId("account"), signOutButton());
    throw error;
  });
  if (session.id === storedID()) inDoubt = false;
  if (current && (check < checkShown || current.id === session.id)) return current;
  const previous = current;
  session.ended ||= !!previous?.name && !session.name;
  current = session;
  checkShown = check;
  expectSession(session.id);
  show(session);
  if (previous) onChange();
  return session;
}

const storedID = () => stored(idKey) ?? noSession;

/** @param {string} id */
const storeID = (id) => store(idKey, id === noSession ? null : id);

/** @returns {Promise<Session>} */
export async function askSession(id = storedID()) {
  try {
    const { body } = await request(`${endpoint}?session=${id}`);
    /** @type {API.Session} */
    const { user, admin, name: label, by_provider: byProvider = false, sign_in: offer, sign_in_required: required = false } = JSON.parse(body);
    const name = admin ? "admin" : user;
    return { id, name, label: label ?? name, admin, byProvider, offer, required, ended: false };
  } catch (error) {
    if (!(error instanceof Refusal) || error.code !== "unauthenticated" || id === noSession) throw error;
    // Unless another tab has just signed in, the session has ended.
    if (![id, noSession].includes(storedID())) return askSession();
    storeID(noSession);
    return { ...(await visitorSession()), ended: true };
  }
}

/** @param {Session} session */
function show({ name, label, admin, byProvider, ended }) {
  if (name) fill(byId("account"), admin && h("a", { href: "/status" }, "Status"), byProvider && h("a", { href: "/tokens" }, "Tokens"),
    h("span", { class: "user", title: name }, label), signOutButton());
  else fill(byId("account"), signInLink());
  if (ended) saySignedOut();
  else fill(byId("session"));
}

export function saySignedOut() {
  fill(byId("session"), notice("warning", "You are signed out", !current?.required && "Only public repositories are shown. ", signInLink()));
}

const signOutButton = () => button("Sign out", "link", signOut);

async function signOut() {
  signingOut = true;
  try {
    await request(endpoint, { method: "DELETE" });
  } catch (error) {
    signingOut = false;
    fill(byId("session"), notice("error", "Signing out failed", "You are still signed in. ",
      error instanceof Refusal && `${error.hint} `, button("Try again", "link", signOut)));
    byId("session").scrollIntoView({ block: "nearest" });
    return;
  }
  recordSignOut();
  storeID(noSession);
  // Loading the page again drops every result that it holds, and claimEntry then drops its URL.
  location.reload();
}

/**
 * Returns the user's name.
 * @param {API.SignInRequest} json
 */
export async function signIn(json) {
  const { headers } = await request(endpoint, { method: "POST", json });
  storeID(headers.get("Spur-Session") ?? noSession);
  const { name } = await askSession();
  if (!name) throw unavailable("The browser didn't keep the sign-in.", "Allow cookies and storage for this site.");
  recordSignIn(name);
  return name;
}
