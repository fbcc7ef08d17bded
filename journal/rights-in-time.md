# Rights are judged at the right time

## The problem

Five faults of 8a4a678 had one shape: a fact was looked up at one moment, and used for another. No fault test had found them. Two need a push
that lags by over 10 seconds while access changes, and under the checker's load pushes lagged by milliseconds.

| Looked up | Used for | Result |
|---|---|---|
| Who is in a team now | Who could read when an embargo began | Bob, added by name and then to the old team, read a removed secret. Alice, who left that team, lost a repository that she could always read |
| The pushes that are pending now | The lag of a snapshot from before a deletion | A complete answer at an old commit, with no lag |
| A push's token and owner when it began | The moment that it lands | A revoked token wrote to a repository that had gone to another owner |
| Nothing: the cookie was the token | Whether a session had ended | A copy worked after sign-out |
| The pins in one leader's memory | The next leader's horizon | An export that was resumed in time got 410 |

The options below were weighed on paper. Only the chosen ones were built.

## Embargoes

Memberships already had a history, but only back to the snapshot horizon, and an embargo lasts as long as a shard is behind.
Every search passes through this code, so it could not afford another read.

| Option | Against it |
|---|---|
| Hold the snapshot horizon at the oldest embargo | One stuck push would keep every dead blob in the cluster. And an ended embargo still holds for its snapshots, so the horizon could never pass it in steps |
| Copy the old readers into the embargo | A team has up to 200,000 members |
| When a team changes, record the exceptions in each embargo | Members changed × embargoes running, in one entry |
| **A horizon of its own for memberships**, which stops before the oldest embargo | One more table of chores |

A search already walks its caller's membership rows, and each row begins with the epoch that wrote it. So the newest of those comes free. If it is older
than an embargo, today's teams are that day's. Only a user whose teams changed during an embargo costs a second walk.

Teams are taken as they were before the change's entry. All commands of an entry were in flight together, so any order of them is one that callers could have seen.

I had read the code that skips a duplicate embargo (same repository, push and reader list) as harmless. It isn't: the same list stands for
other people once a team has changed, and the second grant then had no embargo. Only duplicates within an entry are skipped now.

One rule became stricter. Someone who joins an old team during an embargo now waits too, with the lag reported. Letting them through would need
to know which principal admits them, and someone whom both a team and the new settings admit has no right answer by that test.

## Pushes

A second check in the gateway would only narrow the window. So a command carries its token's hash, and the catalog judges it in the log's order.
The admin token is a file that the catalog never sees, so the gateway checks that again just before it submits.

A push pins the horizons while it arrives, and one byte every two minutes kept it alive for ever. Ending only the pin would have refused the push late and
obscurely, and left it holding one of the gateway's 1,024 places. It now has an hour.

## Sessions

| Option | Against it |
|---|---|
| Keep the token in the cookie, and revoke it at sign-out | The token may be in use elsewhere, and neither the admin's nor a JWT can be revoked |
| A signed cookie, and a list of those that have ended | One more read in every search from the page. A restore would bring ended sessions back |
| **A session is a token of its own,** whose row names its parent | Signing in is a write, so it fails while the log takes none |

A search reads one token's row, as before. Revoking a token deletes its sessions, so the parent isn't read. For what the catalog doesn't know,
the cookie carries a proof that any gateway can check: a seal by the admin token, or the fingerprint of the JWT's key. The admin's cookie costs one more call to the catalog.

Gitea's `sub` is a number, so no reader's name matched it. I considered falling back to `preferred_username` by default. Some providers let users
choose that claim, so a default could hand one person another's code. It is a flag.

## Exports

A new leader could hold the horizon still for a snapshot's whole age. But then leaders that change every few minutes would hold it for ever. So entries
list the pins that exports have renewed, and every replica times them by its own clock. An inherited pin isn't logged again, and so isn't prolonged.

## Starving the checker's shards

Starving alone wasn't the whole gap. The checker's rules excused all three wrong answers:

| The rule said | Which excused |
|---|---|
| A reader is new only if they were shut out under every team that they have *since* been in | Bob |
| A reader may wait unless one and the same principal admitted them throughout | Alice |
| Lag is due only for a repository that certainly existed throughout the request | The deletion |

Its load would also have stood still, since one push in five waited until it was searchable. A starved run waits for none, and has clients that play
Bob's and Alice's steps and then delete the lagging repository under three searchers. One shard process is delayed by 50 ms, to widen the moment before a deletion is visible.

`go test ./test/faults -run Starved` starves the shards for 26 seconds, which is six times that cluster's snapshot horizon.

| Binary | Runs | Violations |
|---|---|---|
| 8a4a678 | That one, twice | 70 and 74. The first: `lag` 28, `replaced` 20, `complete` 11, `form` 6, `in-commit` 3, `monotonic` 2 |
| With these changes | That one | none |
| | Seeds 1 to 3, starved three times for 70 s, with one restart of the catalog's leader each | none |
| | Seeds 4 to 7, starved four times for 65 s, with 60 kills and pauses in all | none |

The seven long runs checked 52,763 first pages and 953 grants that were answered as pending.

## Tests that had been given retries

A refusal and an estimated count both depend on the timeout, so their tests used a short one. A stalled machine used it up, and they were made to try again,
which would also have hidden a real failure. They now use the longest timeout, and a query that one core can't afford even then: 16 or 21 regexes in place of one.

My first counts of that kind took 5 to 6 seconds each, on 12,000 files of 55 KB. The times suggest that when one file costs about a process's whole allowance, the trial's sample shrinks until it holds none,
and an exact count is tried in vain. The answers were right. The test now has 60,000 files of 11 KB, and a count takes 0.3 s.

The store's total had stopped being checked, because the checker's own load grows the catalog without end. It is now checked in a cluster with no other load, at half the first limit.
