# Reviewing sign-in

Sign-in, personal tokens, OAuth for agents and the audit log were read again at 33f0f409, apart from their writing. Suspicions were tried against the gateway's
test cluster, and `spur up`, `spur login` and `spur logout` were run against the mock of GitLab. No way was found to read code without the right to it.

## What was wrong

| Fault | How it showed | Now |
|---|---|---|
| A redirect that the admin took out of `--oauth-redirect` went on getting codes | A client's sealed id never expires, and a gateway without the flag took its consent | The rules are applied at each consent |
| A stranger could fill the audit log's disk, and so stop all reads, even with `--require-sign-in` | 1,000 refused requests wrote 49 MB in under 2 s, since JSON makes six bytes of each `&` | Such lines are short and rationed, and the rest are counted |
| `spur logout` ended nothing for a user who was off the roster, yet said "Logged out" | The token worked again when the user was put back | A token can always end itself |
| Sessions hid a user's tokens from their own list, and so from revocation | With 20 tokens of 100 sessions each, the list had 9 | The list reads on through the catalog's pages |
| Each used code left a row for a day, and a user can get codes without end | By reading | A user has 100 such rows |
| A sign-in's line in the audit log had no address | In the file | It has |
| A sign-in's 503 pointed to the gateway's log, which had the cause only at debug level | By reading | It is a warning |
| `/oauth/token` demanded `redirect_uri`, which OAuth 2.1 has dropped | `invalid_grant` | It is checked if it is sent |

Making a refused stranger wait for a turn was the other way to spare the disk. That bounds nothing on an idle gateway, where one caller gets every turn.
The price of rationing is that a flood can crowd out the line of another unknown caller's refusal. It can't hide a read, a change or a known user's refusal.

## What held

- Each of ten codes, sent eight times at once to two gateways, gave one token.
- A user who left the roster was refused at their next search. Revoking their tokens ended their session too.
- At debug level, no log and no file of the data folder held the client's secret, the provider's token or the user's token.
- Five mistaken flags each stopped `spur up` with a clear error.
- Foreign redirects, consent from another origin, a token for `/mcp` elsewhere, cursors after a removal and the routes under `--require-sign-in` had tests, and reading found no gap in them.

## What was left

- Requests that overlap pass the limit of 100 tokens: 400 at once left 122. The catalog [now counts them](copying-permissions.md#loose-ends-of-sign-in).
- Anyone who may search can still fill the audit log, since every read must have its line.
- An export that has begun isn't stopped when its user leaves the roster. It lasts up to five minutes.
- The roster takes names that can never sign in, such as `17`, without a word. It now refuses them.
- The pages were read, and not run in a browser. No real provider was used.
