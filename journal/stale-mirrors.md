# How answers know that a mirror is stale

## The problem

At d26cf91, only a sync's own log knew that a remote could no longer be fetched. `spur repo list` said "up to date", the status said that no repository was behind, and
answers were complete and old. A sync that had died said nothing at all. Lag doesn't cover this, since it begins only when a push is acknowledged.

The fix has to show a dead sync too, count only what the caller can read, and cost O(repositories) neither for a search nor for a report.

## Options

Only the last was built. The others were ruled out by their arithmetic.

| Design | A report | A search while a sync is dead | Verdict |
|---|---|---|---|
| Each check writes its repository's time | A log entry for each repository: 17,000 a second for a million | A scan by time | The log takes 500 pushes a second |
| The sync sets a flag on what fails | Small | Small | A dead sync sets none |
| The leader sets the flags when a sync is overdue | Small | Visits every stale repository | A million writes at each outage, and again at its end |
| **One time for a sync, a bounded list of exceptions, and counts by group** | At most 500 exceptions | Adds up groups | Chosen |

Staleness is never stored. Each read works it out from the last report.

## Which repositories are a sync's

The first idea was the origin's `sync`. But that says who may delete, and is set only by a push: a repository that a hook keeps current would never be any sync's.
A setting of the repository would change its version, on which the undoing of an outage relies. So a report adds and removes names, and only differences are sent.
Retiring deletes only the report, since a million rows don't fit one entry.

Each source reports by itself. With one report for a process, an organisation with over 500 failures would make the others look stale.

## Counting

A sync's repositories are kept in memory by owner and by reader list. A search adds the sizes of the groups that it selects. It judges alone only the failing, those that
the query names, and those whose access has changed since its snapshot. A seeded test compares that with judging each repository alone.

`go test ./internal/cluster/catalog/state -run - -bench DeadSync -benchtime 2000x -count 3`, on three cores of a shared machine, with the code of d98a3fab. It includes parsing the query, and the caller has 1,000 reader lists.

| Repositories of the sync | Beginning a search, none stale | All stale |
|---|---|---|
| 3,000 | 12 to 14 µs | 76 to 97 µs |
| 300,000 | 19 to 26 µs | 81 to 97 µs |

What remains grows with the caller's own lists in that sync, and with the number of syncs, which is limited to 10,000. Neither extreme was measured.
A catalog that starts reads one more row for each mirrored repository.

## Times, not ages

Ages would be free of clock skew. But a sync keeps no times on disk, and takes them from the server when it starts. Under cron, that would add the skew again at each run, and a failing
repository might never age. So reports have times, and the catalog cuts any that is later than the entry's. A sync whose clock is behind makes its mirrors look older than they are.

## What it costs users

A one-time import is called stale after ten minutes, until it is retired. Exempting `--once` would have left every sync under cron unwatched.
