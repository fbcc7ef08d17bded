# Where a repository comes from

**Problem.** A name was the last two parts of a path, and nothing recorded who had pushed it. Pushing `q/svc/pay` after
`p/svc/pay` replaced the first and took its readers. A folder that was away for one pass lost its settings, and came
back public under `--public`. A webhook that said "private" only caused a fetch. Each is now a test in `test/cli` that
fails on 3d6f28c. The options below were reasoned through, not built; only the last section was measured.

## What identifies a source

| Option | Against it |
|---|---|
| The root commit | A fork shares it, a shallow clone lacks it, and an orphan branch changes it |
| A clone's `origin` URL | A clone with private commits has the same one |
| A random id in the repository's config | It writes to the user's repository, and `cp -r` copies it |
| The path | Two build machines both have `/workspace/app` |
| The machine and the path | A container has a new name at each start |
| **The machine and the path, where another machine must hold the server's commit** | A shallow clone on a new machine needs `--repo` |

A remote is its host, port and path. The source is on the server, because the mirror's cache may be cleared at any time.
For the same reason it also says which sync pushed. The earlier mark on disk was written even when sync had pushed nothing. Writing
it only after a real push would have left an idle repository undeletable once the cache was lost.

## Keeping names

The server has no index by source, and listing it costs O(repositories). But a path can only have been named by one of
its own suffixes, so a pusher asks for those. That also lets a hook, which doesn't know the mirrored folder, find the name that sync gave.

3d6f28c left no sources. Its marks are exact for folders, and the clone's `FETCH_HEAD` says which URL had a name. Without
a mark, the evidence is holding the server's commit. A fork holds it too, so if two sources of one command do, neither
gets the name. A fork that is pushed alone still can, [unless the repository is public](organisations.md).

## A repository that leaves

| Option | Against it |
|---|---|
| Delete, and keep its settings in the cache | They are lost with the cache, and nobody can revoke a reader meanwhile |
| Always empty it | Every repository that ever left stays listed |
| **Empty it if its return wouldn't restore its settings, and delete it otherwise** | Two behaviours to document |

The first version of this had a hole: a different repository made at that path got the kept readers. A return must now
hold the last commit.

## Webhooks

What an event says is saved before it is answered, and not carried by the job that it starts: a later push event replaces a
waiting job, and would have dropped "private". After a rename the old URL redirects, until a new repository takes the path.
Stopping at the rename would be safe, but lets the index go stale. Fetching the new path would take a URL from a request. So the old URL is
followed while it still serves the indexed commit. That costs a second fetch for each push, which is why it isn't done without a webhook's cause.

## Attributes

`git check-attr --source` needs git 2.40, and reads `info/attributes` as well. A library would have to match git on macros and quoting.
Instead the `.gitattributes` files are written to a scratch repository, and git evaluates them there, for plain folders too.

## Cost

Two runs of each client against the same server build, on a 32-vCPU VM under other load:

| `spur push` | 3d6f28c | Now |
|---|---|---|
| 500 new repositories of one file, with `--wait` | 2.4 and 2.5 s | 2.6 and 2.6 s |
| 200,000 small files, with a rule that matches 11% | 1.3 and 1.1 s | 1.3 and 1.5 s |
| One changed file among those, with `--wait` | 0.08 and 0.11 s | 0.16 and 0.11 s |
