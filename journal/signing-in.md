# Signing in at a provider

## The problem

Only the admin could make tokens, so a company had to hand one to each developer, or have its code host sign JWTs, which none does by itself for a visitor.
A sign-in had to work across gateways that store nothing, and add nothing to a search.

## Where a sign-in waits

| Option | Why not |
|---|---|
| In the gateway's memory | The user may come back to another gateway |
| In the catalog | Any stranger could write to the log |
| In a cookie, with the place to return to in `state` | The cookie would have to be `SameSite=Lax`, goes to every port of the host, and is shared by tabs. The provider would see the search, and a redirect from a parameter needs guarding |
| **In the tab, signed under the cluster's secret** | Chosen. The server redirects nowhere, and a line's `#L2`, which no server sees, survives |

The text is signed and not encrypted. Its only holder is the tab, which may know its own verifier, as any public OAuth client does.
A signed text can be sent twice, so its state is used up by the same row in the catalog that makes the link of `spur up` work once.

## Who gets in

Anyone can have an account on github.com, and `user:*` means everyone who is signed in. So a sign-in alone can't be enough, and there is a roster.
It is an ordinary team, which the catalog reads in the call that begins a search: two more point reads for such a user, and no call.

Applying the roster only once the team exists would have spared existing users whose names begin with `host:`. It would also have let in every JWT
until the admin made the team. The upgrade step was the lesser harm.

The page never goes to the provider unasked. Gitea lets a known user straight through, so someone who had signed out would be signed in again at once.

## What was easy to get wrong

- Signing out first asked whether the session worked, and skipped the write if not. The session of a user who is off the roster doesn't work, but would again on their return. It now asks whether the row is live.
- The OAuth library tries the client's secret in a header and then in the body, which sends a refused code twice. Spur chooses from the discovery document.
- That library's errors quote the provider's answer, which may quote the request. Only the status and a well-known name are logged.
- A JWT's holder was described without asking the catalog, so `GET session` would have accepted one who was off the roster.

Nothing was timed. A test counts that a signed-in search makes no call to the provider.

## Tokens without the admin

Only a session that began at the provider makes a token. A session that began with a token looks the same to the catalog, and would have let a leaked token renew itself for ever.
So the cookie says how it began, and the catalog's row, which is the hash of the whole cookie, vouches for that.

The limit of 100 tokens is checked by the gateway, so requests that overlap can pass it by a few. An exact one would have needed a rule in the log's fold, for a number that only has to stop a runaway script.
