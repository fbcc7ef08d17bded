# What grew with age in the catalog

Four things in the catalog grew with time, or with the square of something. The figures are from
`go test ./internal/cluster/catalog/state -run '^$' -bench 'LatePage|ManyTeams'`, one run before and one after, on a 32-vCPU VM that had other load.

## Teams

Each user's row listed all their teams, and each change of a team rewrote that list for every member, keeping the old one until the horizon.

| 5,000 people, each in 200 teams | Rows | Writing them | Beginning a search |
|---|---|---|---|
| A list for each user | 1,993 MB | 26.5 s | 19 µs |
| **A row for each membership** | 60 MB | 5.5 s | 32 µs |

A search now reads 200 rows where it read one, which is the price. Old lists aren't migrated in bulk: a team moves when it is next written,
and a user's teams are the union of both forms. The old code has to stay anyway, to fold old entries.

A team of 100,000 addresses is 3 MB, and an entry holds one. Compressing the names would only move the limit, and sending a difference
doesn't help the first write. So the gateway sends drafts ahead, and one last command makes the change whole. That entry is the largest
that the log knows: the whole request for 100,000 members took under 1.2 s in the test on real processes. Giving each membership a generation
would make it constant, but would add a read for each team to every search, so it wasn't built.

## The lag of a late page

A later page reports every repository with a push since its snapshot, which after five minutes at peak is 150,000 pushes. They went
through a map and a sort. Each published push now remembers when its repository's last one was published, so the first after a snapshot is
known without a map, and only the 100 furthest behind are kept.

| 150,000 pushes to 100,000 repositories | Before | After |
|---|---|---|
| No scope | 49 ms | 2.8 ms |
| `repo:` | 5.0 ms | 2.2 ms |

It is still linear in the pushes since the snapshot, since the count must be exact for each caller. The snapshot's life bounds that.

## Reader lists' ids

They have 27 bits, and lasted 78 days at 20 new lists a second. Wrapping around would have grown every process's table of lists to 512 MB, so freed ids are
taken lowest first. The danger is a stale read: the cache of which lists name a principal may be newer than the read that uses it, and would then
give a caller an id that still means other people's list in that read. So an id waits for the horizon a second time, by which any such read has failed.

Ids of repositories (32 bits) and of owners (27) are still never reused.

## Horizons

A horizon that an export had held back for an hour did that hour's chores in one entry. It now passes about 8,192 in an entry, which
is about eight times the rate at which peak traffic makes them. On small machines [that was too much](direct-calls.md#the-collapse-after-five-minutes), and [it now follows the traffic](steady-state.md#short-entries).
