# Leads on pushing and clients

**Found by** models that tested the clients, and had no time to try these. Each fix's test failed before it.

| Lead | Result | Test |
|---|---|---|
| `--wait` returns early if a branch goes from A to B and back while shards lag | So it did, against a scripted server, since it compared commits alone. It now also waits out any lag from before it began. It still has no deadline, which is the caller's to set | `TestAWaitOutlastsAPushBetweenTwoOfOneCommit` |
| `spur up` follows nothing while one repository imports its tags | So it did, since a look waited for all of its pushes. An import now yields after 10 s, and the next look goes on. The first pass still ends before following begins | `TestAnImportOfTagsLetsOtherSourcesBeFollowed` |
| A proxy's own 413 stops all later refs | So it did, as an answer that wasn't Spur's. It is now `too_large`, so that ref is left out and named. A proxy's 429 was fixed earlier | `TestAProxysOwn413StopsNoLaterRef` |
| An old hook's write drops a repository's whole origin | Fixed earlier, in the catalog alone. The real d26cf91 has now pushed to a synced repository: it exits with 2, and the origin stays | `TestAnOldHookDropsNoOrigin` |
| Emptying a blank repository leaves its refs | So it did, when one left a sync's list: the rule skipped a repository with no files. A first reading had missed that | `TestWhatLeavesItsListLosesItsRefsThoughItHasNoBranch` |
| MCP doesn't tell of lag on a page with a cursor | Fixed earlier | |
| A commit that went only to a private fork is published, if its remote has been removed | So it is, by reading. It was written in the project's clone, and [counts as its own](../proving-a-commit.md) from then on: `spur up` publishes it before any `git push` | |
| JGit may leave an empty `packed-refs`, which passes for damage | Not run, since Debian's `jgit` doesn't start. A crash leaves the same file, so to trust it would delete refs. The error says to remove it | |
| An old webhook with an earlier repository's id makes a mirrored URL private until `--repo` | So it does. An older repository that moves to the path sends the same, so the outcome stays that neither leaks nor deletes | |
| `git subtree add --squash`, and a new e-mail address for the whole history, need `--repo` where others can read | So they do. The first brings another project's commits, and the second keeps no proved author | |
| ssh remotes | A stand-in for ssh that hung held a push for 15 s, and the push was refused. No real ssh server was tried | |

**The random histories** ran against a model of the server alone. Three seeds now also run against real processes, behind a proxy that loses answers and refuses pushes. They found nothing new.
Their steps have amends, forks, added and removed remotes, shallow clones, work trees, changed globs, grants, refusals and pushes that end in mid-request. No server is killed there.

**Cost.** One more comparison of the refs for each 10 s of an import. Each of those seeds takes about 30 s.
