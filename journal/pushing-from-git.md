# Pushing from git

**Problem.** A push states its number of files before its first line, should carry only content that the cluster lacks,
and may have millions of files. Two hooks of one repository may also push at the same moment.

All figures are from a 32-vCPU Intel Xeon VM with a load average of 80 to 210 from other work, so CPU time is the
figure to trust. The corpus is 14 repositories: 121,393 files, 1 GB.

## Two passes over git's listing

| Option | Verdict |
|---|---|
| Hold the list of files | The simplest, but paths are most of the memory. Not built. |
| Ask which blobs are missing while streaming | Constant memory. But the gateway judges a reference at one epoch, and a blob that a parallel push made searchable a moment later would be refused after the whole upload. Not built. |
| Run `git ls-tree` twice: count and ask, then stream | Chosen. Only blob ids are held. |

One million files took 7.6 s and 155 MB, of which 74 MB is the idle binary. A fork of them uploaded nothing but took
280 MB, because each attempt copied the set of held ids; it now keeps what it has sent in a second set.

The difference is between two trees, not along history, so a force-push needs no special case. What a shallow clone
lacks is the old tree. Testing for the old commit isn't enough, since a treeless clone has commits without trees, so a
trial run of `git diff-tree` decides.

## The order of two reads

The pusher reads the server's commit first and the local `HEAD` second, and sends the former as `base` even in a full
push. In the other order, a slow hook could read an old `HEAD`, then a newer `base`, and undo a later push with the
server's consent. With this order it gets `base_mismatch`, and reads both again.

## Encoding

`spur push` of the corpus into a fresh `spur up`, three interleaved runs of each. Each variant is a one-line change:
the `onLoopback` test in `client/push.go`, or `maxTextContent` in `gitpush/send.go`.

| On loopback | Wall, s | Client and git CPU, s | Gateway CPU, s | Client memory, MB |
|---|---|---|---|---|
| JSON strings | 3.4–5.7 | 10.2–10.5 | 12.5–12.7 | 195–217 |
| JSON strings, zstd at its fastest | 4.1–5.3 | 16.1–16.7 | 13.3–13.7 | 461–464 |
| All base64 | 3.3–6.7 | 8.2–8.6 | 12.3–12.6 | 175–197 |

Compression costs 30% more CPU in all and buys nothing on loopback, so it is used only elsewhere. There it shrinks the
body of git/git from 52 MB to 13 MB.

I expected base64 to be the slower, being a third larger. It is the cheaper, by 2 s of 23. It compresses to 20 MB instead of 13, though, and a network is where bytes matter, so text stays text
everywhere: one rule, for 9% more CPU on loopback.

## A plain folder's commit

It is a hash of paths and contents. A hash of sizes and times would spare reading the files, but an archive unpacked
with fixed times would then change without being noticed. Reading Go's source tree (124 MB) takes 0.45 s, and `spur up`
hashes again only files whose size or time changed.

A file may change between being hashed and being sent, which would store content that the commit doesn't stand for.
So it is hashed again as it is sent, and a difference abandons the push. That alone would never finish beside a busy
log file. The next attempt takes recently written files as they come, under a commit that no later listing can match.

## Start-up

`spur --version` takes about 60 ms, and a search for a rare word no longer. `GODEBUG=inittrace=1` puts 42 ms of that in
go-enry's package of tables, which builds 16 MB of maps and compiles some 600 regexes before `main`; etcd, gRPC and
the rest take under 1 ms each. `GOGC=off` halved the user CPU, but took only 10 ms off the wait. The cures are a fork of those tables or
a second binary. Neither was worth 40 ms.

## An earlier release's speed

Measured with an earlier release, three times on a 32-vCPU Intel Xeon VM, shared with other load, against `spur up` with its defaults:

| Command | Input | Time | Peak memory |
|---|---|---|---|
| `spur push DIR` | 14 repositories: 121,393 files, 1 GB | 2.4 to 3.6 s | 210 MB |
| `spur push --wait DIR` | 500 repositories of one file | 2.2 to 2.8 s | 110 MB |
| `spur push REPO` | 1,000,000 small files | 5.3 to 5.7 s | 160 MB |
| `spur push --wait REPO` | One changed file among those | 0.1 s | 65 MB |

Without `--repo`, a work tree is also searched for the repositories inside it, which takes longer the more files it has.
