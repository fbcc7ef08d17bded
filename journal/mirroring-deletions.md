# When a mirror deletes

**Problem.** `spur sync` must remove deleted repositories, or code that its owner withdrew stays searchable. But a deletion
also drops the repository's readers, which no later push restores. And most signs of a deletion are signs of an outage too.

| Sign | What else looks like it | Decision |
|---|---|---|
| The remote answers 404, even for days | A revoked token: hosts hide private repositories behind 404 | Never delete; warn on each pass |
| The server has a repository that the list lacks | Someone else pushed it | Delete only what this source pushed to this server |
| A folder or list is empty | An unmounted volume; an editor in mid-write | Delete nothing |
| Many leave at once | A list cut short | Delete nothing above `--max-delete`, as rsync limits it |
| A folder no longer reads as a repository | Permissions; a damaged disk | Delete only once the path is gone |
| A signed webhook says "deleted" | An old delivery sent again; GitHub's `deleted` action for a comment; the same path on another host | Delete if the event is about the repository, the host matches, and the remote no longer answers |
| The remote lists no branch | See below | Empty the repository, once confirmed |

The price is that a repository deleted on a host without webhooks stays until its line leaves the list.

## An outage that looks like an empty repository

Git falls back to its "dumb" HTTP protocol when an answer isn't a git server's, and there an empty body is a valid list
of no refs. So against a proxy that answers `200 OK` during maintenance, `git ls-remote` succeeds and prints nothing, just
as for a repository whose last branch was deleted. Believing it would empty every repository on that host.

Never emptying a repository would be safe, but leaves withdrawn code searchable. Asking the server ourselves would
repeat git's handling of credentials, proxies and certificates. Instead a second `ls-remote` runs with
`GIT_TRACE_PACKET`: a real git server exchanges packets even when it has no refs, and the dumb protocol has none.
`TestRemoteThatIsDownDeletesNothing` holds this, beside six other kinds of outage.

## The record of what was pushed

It is a file for each repository, written after its first successful push. One state file would need a format, a
version and a rewrite for each change. Using the clone itself as the record was my first idea, and wrong: a mistyped
URL leaves a clone folder too, and removing the line would then delete somebody else's repository of that name.

The first version also used this record to apply `--public` once. But the record lives in a cache folder, so clearing
the cache would have made public again what an admin had made private. `--public` now applies only when the server
has no such repository.

[Sources](sources.md) has since moved the right to delete to the server, and keeps the settings of a repository that leaves.
