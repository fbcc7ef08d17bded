// Who the page is signed in as. A token is exchanged for a cookie at once, and is never stored here.
// The cookie reads only together with the session's id, which is in localStorage: other ports of this host get the first, and not the second.
// All tabs share the cookie, so it can change or end at any time without this page doing anything.
import { expectSession, Refusal, request, requests, unavailable } from "./api.js";
import { button, byId, fill, h } from "./dom.js";
import { notice, signInLink } from "./notices.js";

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
// Under this key, localStorage has the time of the last sign-out. It tells a user who left from a token that ran out.
const signedOutKey = "signed-out";

/** @type {Session | undefined} */
let current;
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
  // If the server can't be reached, the next request says so.
  const check = () => signingOut || checkSession().catch(() => {});
  requests.addEventListener("unauthenticated", check);
  // Another tab has signed in or out, or has found that the session has ended.
  addEventListener("storage", (event) => event.key === signedOutKey || check());
  document.addEventListener("visibilitychange", () => document.hidden || check());
}

/** Asks the server only the first time. */
export const knownSession = async () => current ?? checkSession();

/**
 * Asks the server who is signed in, and shows that. It fails if the server can't say.
 * @returns {Promise<Session>}
 */
export async function checkSession() {
  const check = ++checksBegun;
  const session = await askSession();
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

function storedID() {
  try {
    return localStorage.getItem(idKey) ?? noSession;
  } catch {
    return noSession; // The browser is set to refuse storage.
  }
}

/** @param {string} id */
function storeID(id) {
  try {
    if (id === noSession) localStorage.removeItem(idKey);
    else localStorage.setItem(idKey, id);
  } catch {
    // signIn finds that out, and says so.
  }
}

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
    return { ...(await askSession(noSession)), ended: true };
  }
}

/** @param {Session} session */
function show({ name, label, admin, byProvider, ended }) {
  if (name) fill(byId("account"), admin && h("a", { href: "/status" }, "Status"), byProvider && h("a", { href: "/tokens" }, "Tokens"),
    h("span", { class: "user", title: name }, label), button("Sign out", "link", signOut));
  else fill(byId("account"), signInLink());
  fill(byId("session"), ended && signedOutNotice());
}

const signedOutNotice = () => notice("warning", "You are signed out", !current?.required && "Only public repositories are shown. ", signInLink());

function recordSignOut() {
  try {
    localStorage.setItem(signedOutKey, `${Date.now()}`);
  } catch {
    // The browser is set to refuse storage, so every end of a session counts as a sign-out.
  }
}

/** @param {number} time */
function signedOutSince(time) {
  try {
    return Number(localStorage.getItem(signedOutKey)) >= time;
  } catch {
    return true;
  }
}

/**
 * Marks the current entry of the history as this user's. Its URL may name private code, so an entry of
 * someone who has signed out, or of another user, becomes the first page. It reports whether that happened.
 * One whose token merely ran out stays, so that they can sign in and go on.
 * @param {Session} session
 */
export function claimEntry({ name }) {
  /** @type {{name: string, since: number} | undefined} */
  const owner = history.state?.owner;
  const foreign = !!owner && owner.name !== name && (!!name || signedOutSince(owner.since));
  if (foreign) history.replaceState(null, "", "/");
  if (foreign && !name) fill(byId("session"), signedOutNotice());
  if (name && owner?.name !== name) history.replaceState({ ...history.state, owner: { name, since: Date.now() } }, "");
  return foreign;
}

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
  return name;
}
