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

## With permissions

A third reading, at 42a7b6e1, took in `spur sync --permissions` and the lease.

| Fault | How it showed | Now |
|---|---|---|
| At GitHub, every member read the temporary fork in which a security advisory is fixed | GitHub's documents give it to the advisory's people alone, and a fix to one of its sample scripts shows it among an organisation's repositories. No real GitHub was tried | A name that ends in an advisory's id gets no readers from the base permission or from roles |
| With an App and the bare `https://github.com`, a stranger who installed the App joined the roster | By reading | There, each organisation must be named |
| A disabled account's session worked again on its return, if the pass that removed it had failed halfway | Against Gitea. Only the roster had known of someone without tokens | The absence is noted before the removal |
| After a recovery by the company's page, the machine never started, and only the catalog's log said why | By following the page as an unprivileged user. `spur recover` had put the store where `spur up` has it | The page has the command, and the machine refuses at once and names the store |

These held against Gitea 1.25, and are now tests in `test/permissions`:

- Gitea goes on refreshing a disabled account's JWTs. After one pass Spur refuses them, for every way of reading and for signing in.
- A renamed account keeps its session, token and JWTs. A newcomer with its old login reads nothing.
- All three outlast the death of each catalog. After a recovery from a backup that still has a disabled account, none lets that account read.
- At debug level, no log, audit log, data folder or backup held a client secret, code, cookie, user's token, host token or JWT.

Nothing ran under systemd, or against a real GitHub or GitLab.
