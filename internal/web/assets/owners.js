// Whose each entry of the browser's history is. An entry's URL may name private code, so the next person at this browser must not get it by Back.
// An entry that is reached before a sign-in has no name. It is as private as any, since a link to private code is why people sign in.
import { store, stored } from "./storage.js";

/** @typedef {{name: string, since: number}} Owner */

// The time up to which entries belong to people who have left.
const leftKey = "signed-out";
// The Owner who signed in last, until they sign out.
const lastUserKey = "signed-in";

/** @returns {Owner | null} */
function lastUser() {
  return JSON.parse(stored(lastUserKey) ?? "null");
}

export function recordSignOut() {
  store(leftKey, `${Date.now()}`);
  store(lastUserKey, null);
}

/**
 * If the last user was another, they have left, and what was reached before their sign-in was theirs.
 * @param {string} name
 */
export function recordSignIn(name) {
  const last = lastUser();
  if (last && last.name !== name) store(leftKey, `${last.since}`);
  store(lastUserKey, JSON.stringify({ name, since: Date.now() }));
}

/** @param {string} name */
function setOwner(name) {
  history.replaceState({ ...history.state, owner: { name, since: Date.now() } }, "");
}

/** Notes when the current entry was first reached. It needs no answer from the server. */
export function dateEntry() {
  if (!history.state?.owner) setOwner("");
}

/**
 * An entry whose owner's token merely ran out stays, so that they can sign in and go on.
 * @param {Owner} owner
 * @param {string} name
 */
function isForeign(owner, name) {
  const latest = name || lastUser()?.name;
  if (owner.name && latest && owner.name !== latest) return true;
  if (owner.name && name) return false;
  return Number(stored(leftKey)) >= owner.since;
}

/**
 * Marks the current entry as this user's. Someone else's becomes the first page, and it reports whether that happened.
 * @param {string} name empty if no one is signed in
 */
export function claimEntry(name) {
  dateEntry();
  const foreign = isForeign(history.state.owner, name);
  if (foreign) history.replaceState(null, "", "/");
  if (foreign || (name && history.state.owner.name !== name)) setOwner(name);
  return foreign;
}
