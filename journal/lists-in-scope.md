# Giving shards only the reader lists in a query's scope

**The problem.** A shard builds a request's masks from every reader list that the caller is in. On one shard with 99,000 private repositories, each with its own list,
a reader of all of them paid about 10 ms for a name that is in one file. A reader of one repository paid 0.15 ms. Adding `repo:` changed nothing.
Also, the catalog looked for an owner's repositories only if the caller had at most 16,384 lists, so such a reader's `org:` search asked every shard.

**The change.** If a query's `repo:` and `org:` terms confine it, the catalog sends only the caller's lists that those repositories have at the snapshot. It adds the lists
that refiled and opening repositories are filed under. A location outside the query's names neither matches nor ranks, so no answer changes. No message changes either, so the last release's shards gain too.

| Shard's CPU for one search, ms, in three alternate runs | Before | After |
|---|---|---|
| A reader of 99,000 lists, with `repo:` | 10.8, 8.4, 9.2 | 0.15, 0.15, 0.15 |
| The same, with `org:` | 11.1, 7.9, 9.4 | 0.20, 0.17, 0.20 |
| The same, with no scope, which this doesn't touch | 11.5, 7.1, 9.6 | 12.1, 10.2, 10.5 |
| A reader of one list | 0.17, 0.12, 0.12 | 0.15, 0.25, 0.23 |

The machine was busy, and the last two rows show its noise: shards get the same request as before.

It costs the catalog 0.6 ms for that reader's `org:` search (`BenchmarkBeginByALargeReader`), since it goes through the caller's lists once to find the owner's. With `repo:` it takes 30 µs, and with no scope 22.
Past 524,288 lists it doesn't look, and an `org:` search goes to all shards with all lists, as before.

| Option | Outcome |
|---|---|
| Narrow in each shard | Not built. Every shard would repeat the same work, and a long set would still travel to each process whenever it changed |
| An index from an owner to its lists | Not built. It would save the 0.6 ms, but its time would depend on the owner's lists that the caller isn't in |
| Narrow the rights at the access epoch and the first page too | Not built. They differ from the snapshot's only on later pages, and shards only look single lists up in them. They would need the lists of every repository that has moved since |
| **Narrow the rights at the snapshot, in the catalog** | Chosen |
