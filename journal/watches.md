# Watches

## The problem

`type:diff` tells whether a key was ever committed. Its reader next wants to be told if it comes back, with no gap, and no purged secret left in some inbox of Spur's.

## What a watch is

| Option | Outcome |
|---|---|
| Run every watch on every push, and store the events | It costs watches times pushes. A purge or a loss of access would have to find each stored event. Not built |
| A client that compares exports | It misses what comes and goes between two of them. Not built |
| **A saved query, run when it is read** | Chosen. The catalog has one row for it, which no push reads |

Each patch already kept the epoch that published it. So a read is a search of the patches that arrived after a cursor, with its user's rights of that moment.
Shards get that range in the view, and test it as one more term. A run whose last epoch is before the range yields no position, so an idle watch reads no list.

## A page in order of arrival

No index is in that order, and one import gives a hundred thousand patches one epoch.

| Option | Outcome |
|---|---|
| A third order on the shards, beside rank and date | A blob arrives many times, so it would be many hits. Keys, cursors and rounds all assume one. Not built |
| Find the next epoch with a match, and export that | A round for each push. Not built |
| Export all that follows the cursor, and keep the first | Every page reads every match |
| **The same, and narrow the range as the page fills** | Chosen. Shards gained a term, and admission, pieces and outages are the export's |

Within an epoch, events go by history and then by key, so a push's commits come in the mainline's order. The feed narrows the range from the other end.

A page still passes over every candidate after its cursor, so catching up is quadratic. The table below shows that from some ten pages on.

## Withheld histories

The contract excuses events of a history that is withheld as the cursor passes, and the first version used that. But a long import is withheld until its last part, so a follower lost all the others.
A cursor now keeps a place for each withheld or damaged history, up to 100. Shards test a patch against its own history's place, so it is still one pass. Holding the whole cursor back would have let one abandoned history stop a watch.

The checker's rule `watch` reported 265 violations in 40 s against the first version. Against the second it had none in 27,349 reads, through a split and four kills. At the checker's default pace it missed the fault in one run of 40 s.

A history that is lost in the middle of a read gets 503. To leave it out there would have moved its place.

## Feeds

A feed's key is the cluster's signature of the watch's id. So no secret is stored, and a wrong key costs the catalog nothing. It is a parameter, since logs have paths.

Any token can sign a browser in. A feed that lasted 90 days from any session would let a leaked token outlive its revocation, so it also ends with the token behind the session.
At first any of a user's tokens could list all their feeds, which had the same effect. A review found that, and no token is now shown a feed that could outlast it. Agents get neither a way to make a watch nor a feed's URL.

The admin's session couldn't make a watch at first: every write checked that the caller's hash was an admin token's. No session had written before.

## What it costs

These are of d875f58c, on three cores of a busy machine, with four shards in one process. A signed-in user's watches were made before Django's 138,920 patches were imported. Each watch's events equalled its export. Times are in ms, the worst of three for a page or a feed.

| Query | Events | First 100 | Feed | All, by 1,000 | Its export | Nothing new, median |
|---|---|---|---|---|---|---|
| `/AKIA[0-9A-Z]{16}/ case:yes` | 0 | 4 | 3 | 3 | 2 | 2.6 |
| `get_object_or_404` | 168 | 16 | 7 | 7 | 7 | 2.2 |
| `/\w+Error\(/` | 3,964 | 78 | 75 | 249 | 78 | 2.5 |
| `/[a-z]\s[0-9]/` | 14,839 | 368 | 281 | 5,509 | 1,015 | 2.4 |
| `import` | 33,534 | 107 | 85 | 3,521 | 365 | 2.2 |

| Client | The second query | The last |
|---|---|---|
| `spur watch follow --once` | 72 ms, or 480 with `--exec true` | 3.9 s |
| MCP's `read_watch` | 8 ms | 79 ms |

On two cores, Chromium had loaded `/watches` with all its events after 0.7 to 0.9 s, for those five watches and for 100 that had none.

A running follower printed a match 1.5 s after `spur push` began at the median, and 2.1 s at worst in 15 pushes. Nearly all of that is its 2 s between reads.

Making 10,000 more watches took 33 s from eight connections, and reading them all 9.9 s from four, at 2.1 ms of the cluster's CPU each. A search took 1.7 ms of it.
A small push took 148 ms before they were made and 150 after, and a search 1.5 ms both times.

| Without a history, alternately | Before this work | With it |
|---|---|---|
| A search's CPU, ms | 1.63, 1.61, 1.57 | 1.61, 1.52, 1.53 |
| Django's first push, s | 3.5, 3.9, 3.4 | 3.4, 3.7, 3.6 |

## What remains

- A read asks the shards even if no history has been pushed since its cursor, in up to 32 calls. A wide cluster wasn't measured.
- A feed has no cursor, so each read searches all that has arrived since its watch was made.
- A backlog that takes over five minutes to search is refused for good, and needs a new watch.
- `repo:` follows a rename only while its name is free. [A later page](a-patch-arrives-once.md) has today's rules for arrivals and places.
