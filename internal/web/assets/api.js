// Calls the server. The session cookie goes with each request, and scripts never see it.

/** A refusal from the server, or a failure to reach it. */
export class Refusal extends Error {
  /**
   * @param {API.Error} error
   * @param {Headers} [headers]
   */
  constructor({ code, message, hint, suggestion, begin_again }, headers) {
    super(message);
    this.headers = headers;
    this.code = code;
    this.hint = hint;
    this.suggestion = suggestion;
    this.beginAgain = begin_again;
  }
}

/** @type {(message: string, hint: string) => Refusal} */
export const unavailable = (message, hint) => new Refusal({ code: "unavailable", message, hint });

/**
 * Makes a request at a snapshot, or at the newest if that one has expired or is "".
 * @template T
 * @param {string} snapshot
 * @param {(snapshot: string) => Promise<T>} ask
 * @returns {Promise<{answer: T, expired: boolean}>}
 */
export async function atOrAfter(snapshot, ask) {
  try {
    return { answer: await ask(snapshot), expired: false };
  } catch (error) {
    if (!snapshot || !(error instanceof Refusal) || error.code !== "snapshot_expired") throw error;
    return { answer: await ask(""), expired: true };
  }
}

// A person would rather wait a little than be told that shards are missing.
export const timeoutMS = 3000;
// A search gives up after 3 s, unless it is a broad one, so a request that takes this long deserves a word.
const slowMS = 5000;
// Longer than any of the gateway's own timeouts.
const giveUpMS = 30_000;

/** Reports "sent", "slow", whose detail says whether any request is, and "unauthenticated". */
export const requests = new EventTarget();
let slowRequests = 0;

/** @param {1 | -1} change */
function countSlow(change) {
  slowRequests += change;
  requests.dispatchEvent(new CustomEvent("slow", { detail: slowRequests > 0 }));
}

let sessionID = "";

/**
 * Has the server refuse every later call that isn't from this session.
 * @param {string} id
 */
export function expectSession(id) {
  sessionID = id;
}

/** @param {string} path after /api/v1/ */
export const apiURL = (path) => `/api/v1/${path}${path.includes("?") ? "&" : "?"}session=${sessionID}`;

/** @typedef {{method?: string, json?: object, signal?: AbortSignal}} Options */

/**
 * Sends a request, and returns once a successful answer has begun. It may wait for ever.
 * @param {string} url
 * @param {Options} options
 */
export async function open(url, { method = "GET", json, signal }) {
  requests.dispatchEvent(new Event("sent"));
  let response;
  try {
    const headers = json && { "Content-Type": "application/json" };
    response = await fetch(url, { method, signal, headers, body: json && JSON.stringify(json) });
  } catch {
    throw unavailable("The server didn't answer.", "Check your connection, then try again.");
  }
  if (response.ok) return response;
  const body = await response.json().catch(() => null);
  if (response.status === 401 && !url.startsWith("/api/v1/session")) requests.dispatchEvent(new Event("unauthenticated"));
  throw body?.error?.code ? new Refusal(body.error, response.headers) : unavailable(`The server answered ${response.status}.`, "Try again in a moment.");
}

/**
 * Sends a request and reads the whole answer.
 * @param {string} url
 * @param {Options} [options]
 */
export async function request(url, options = {}) {
  const patience = new AbortController();
  const signal = AbortSignal.any(options.signal ? [options.signal, patience.signal] : [patience.signal]);
  let slow = false;
  const slowTimer = setTimeout(() => {
    slow = true;
    countSlow(1);
  }, slowMS);
  const giveUpTimer = setTimeout(() => patience.abort(), giveUpMS);
  try {
    const response = await open(url, { ...options, signal });
    // A large file may take longer than that to arrive.
    clearTimeout(giveUpTimer);
    const bytes = await response.arrayBuffer().catch(() => {
      throw unavailable("The answer was cut off.", "Check your connection, then try again.");
    });
    // text() would drop a U+FEFF at the start, which the server counts among a file's bytes.
    return { headers: response.headers, body: new TextDecoder("utf-8", { ignoreBOM: true }).decode(bytes) };
  } finally {
    clearTimeout(slowTimer);
    clearTimeout(giveUpTimer);
    if (slow) countSlow(-1);
  }
}

/**
 * Calls the public API, as the session that the page shows.
 * @param {string} path after /api/v1/
 * @param {Options} [options]
 */
export const call = (path, options) => request(apiURL(path), options);

/**
 * @param {API.SearchRequest} json
 * @param {AbortSignal} [signal]
 * @returns {Promise<API.SearchResponse>}
 */
export async function search(json, signal) {
  return JSON.parse((await call("search", { method: "POST", json, signal })).body);
}
