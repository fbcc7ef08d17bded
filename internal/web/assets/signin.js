// The ways to sign in: a pasted token, a link that holds one, and a visit to the provider.
import { Refusal, request } from "./api.js";
import { button, fill, h, submitButton } from "./dom.js";
import { notice, refusalNotice } from "./notices.js";
import { askSession, signIn } from "./session.js";

/**
 * Where to go once signed in.
 * @typedef {object} Destination
 * @property {string} [afterSignIn] a URL
 * @property {import("./owners.js").Owner} [owner] who had reached it
 */

// Under this key, sessionStorage has the Destination and the server's sealed text while the user is at the provider. No other tab sees it.
const pendingKey = "pending-sign-in";

// Of tabs that sign in at Gitea at once, only the last succeeds. The others begin again, until they have made so many tries.
const maxTries = 4;

/** @type {HTMLElement | undefined} */
let providerFailure;

/**
 * The place that another user had reached isn't this one's to see.
 * @param {Destination} destination
 * @param {string} name
 */
const placeFor = ({ afterSignIn = "/", owner }, name) => (!owner?.name || owner.name === name ? ownPath(afterSignIn) : "/");

/**
 * Returns a URL of this site without its origin, and the first page for any other.
 * @param {string} url
 */
function ownPath(url) {
  const { origin, pathname, search, hash } = new URL(url, location.origin);
  return origin === location.origin && !pathname.startsWith("//") ? pathname + search + hash : "/";
}

/** Signs in from a link that ends in #token=, and first takes the token out of the address and the history. */
export async function signInFromLink() {
  if (!location.hash.startsWith("#token=")) return;
  const token = location.hash.slice("#token=".length);
  history.replaceState(null, "", location.pathname + location.search);
  try {
    await signIn({ token: decodeURIComponent(token) });
  } catch (error) {
    // The link of spur up works once. Following it again is no mistake while that session lasts.
    if (!token.startsWith("spurlink_") || !(await askSession()).admin) throw error;
  }
}

/**
 * Only a click leads here. The provider may let the user in unasked, so someone who has signed out would otherwise be signed in again.
 * @param {API.SignInOffer} offer
 * @param {Destination} destination
 */
async function leaveForProvider(offer, destination) {
  // The provider sends the user back to the public URL, whose pages can't read what this one stores.
  if (new URL(offer.public_url).origin !== location.origin) {
    const path = ownPath(destination.afterSignIn ?? "/");
    location.assign(offer.public_url + (path === "/" ? "/signin" : path));
    return;
  }
  await beginSignIn(destination, 1);
}

/**
 * @param {Destination} destination
 * @param {number} tries counts this one too
 */
async function beginSignIn(destination, tries) {
  /** @type {API.SignInStart} */
  const { url, pending } = JSON.parse((await request("/api/v1/session/start", { method: "POST" })).body);
  sessionStorage.setItem(pendingKey, JSON.stringify({ pending, destination, tries }));
  location.assign(url);
}

/**
 * @param {unknown} error
 * @param {() => unknown} [retry]
 */
const failureNotice = (error, retry) => refusalNotice(error, { title: "Signing in failed", serversHint: true, retry });

/** If the provider has just sent the user back, this signs them in. The address becomes their destination, or else the form, which says what failed. */
export async function returnFromProvider() {
  if (location.pathname !== "/signin/callback") return;
  const params = new URLSearchParams(location.search);
  /** @type {{pending?: string, destination?: Destination, tries?: number}} */
  const { pending, destination = {}, tries = 1 } = JSON.parse(sessionStorage.getItem(pendingKey) ?? "{}");
  sessionStorage.removeItem(pendingKey);
  history.replaceState(destination, "", "/signin");
  // Anyone can write a link to this page, so none of its words are shown.
  if (!pending || params.has("error")) {
    providerFailure = notice("error", "Signing in failed", pending ? "The sign-in was cancelled, or the provider refused it." : "This sign-in wasn't begun in this tab, or is over. Try again.");
    return;
  }
  try {
    const name = await signIn({ pending, code: params.get("code") ?? "", state: params.get("state") ?? "" });
    history.replaceState(null, "", placeFor(destination, name));
  } catch (error) {
    if (error instanceof Refusal && error.beginAgain && tries < maxTries) {
      // Tabs that failed together would only collide again.
      await new Promise((resolve) => setTimeout(resolve, Math.random() * 1000 * 2 ** tries));
      await beginSignIn(destination, tries + 1).catch((failure) => (providerFailure = failureNotice(failure)));
      return;
    }
    providerFailure = failureNotice(error);
  }
}

/**
 * The form is at /signin, or stands in for a view that needs a sign-in.
 * @returns {Destination}
 */
const currentDestination = () => ({ afterSignIn: location.pathname === "/signin" ? history.state?.afterSignIn : location.href, owner: history.state?.owner });

/** @param {API.SignInOffer} offer */
function providerButton(offer) {
  const problem = h("div", {}, providerFailure);
  providerFailure = undefined;
  /** @type {() => Promise<void>} */
  const leave = () => leaveForProvider(offer, currentDestination()).catch((error) => fill(problem, failureNotice(error, leave)));
  return { problem, go: button(`Sign in with ${offer.provider}`, "primary provider", leave) };
}

/** @type {import("./main.js").View} */
export async function signInView({ session: { offer, required } }) {
  const provider = offer && providerButton(offer);
  const token = h("input", { id: "token", type: "password", required: "", autocomplete: "off" });
  const problem = h("div", {});
  const advice = provider ? "Or paste a Spur token." : "Paste a Spur token, or a JWT from your code host.";
  const submit = submitButton(provider ? "Sign in with the token" : "Sign in", provider ? "" : "primary", signInWithToken);
  async function signInWithToken() {
    try {
      const name = await signIn({ token: token.value.trim() });
      // A second sign-in would end this session, and the page would be gone before it got the next.
      submit.disabled = true;
      // Going to the same URL wouldn't load the page again if that has a fragment.
      history.replaceState(null, "", placeFor(currentDestination(), name));
      location.reload();
    } catch (error) {
      fill(problem, refusalNotice(error, { retry: () => submit.click() }));
    }
  }
  const form = h("form", { class: "card signin" }, h("h1", {}, "Sign in"), provider?.problem, provider?.go,
    h("p", {}, advice, !required && " Without signing in you can search public repositories."),
    h("label", { for: "token" }, "Token"), token, problem, submit);
  return { title: "Sign in", content: form, focus: provider?.go ?? token };
}
