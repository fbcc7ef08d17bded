// Calls the public API. The session cookie goes with each request, and scripts never see it.

/** A refusal from the server, or a failure to reach it. */
export class Refusal extends Error {
  /** @param {{code: string, message: string, hint: string}} error */
  constructor({ code, message, hint }) {
    super(message);
    this.code = code;
    this.hint = hint;
  }
}

/**
 * @param {string} path after /api/v1/
 * @param {{method?: string, json?: object, signal?: AbortSignal}} options
 */
export async function call(path, { method = "GET", json, signal } = {}) {
  let response;
  try {
    const headers = json && { "Content-Type": "application/json" };
    response = await fetch(`/api/v1/${path}`, { method, signal, headers, body: json && JSON.stringify(json) });
  } catch {
    throw new Refusal({ code: "unavailable", message: "The server didn't answer.", hint: "Check your connection, then try again." });
  }
  if (response.ok) return response;
  const body = await response.json().catch(() => null);
  throw new Refusal(body?.error ?? { code: "unavailable", message: `The server answered ${response.status}.`, hint: "Try again in a moment." });
}

/**
 * @param {API.SearchRequest} request
 * @param {AbortSignal} [signal]
 * @returns {Promise<API.SearchResponse>}
 */
export async function search(request, signal) {
  return (await call("search", { method: "POST", json: request, signal })).json();
}
