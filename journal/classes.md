# Attributes, dialects, and files that can't be searched as text

**Problem.** Four faults had one root, the class that a shard gives a location. `lang:` missed files that anyone would call
that language. A repository couldn't override the rules. A search said nothing of files that it couldn't read as text. And
classifying one large file could stop a replica for minutes.

## Languages

Measured on 70,847 distinct files: Go's source, a Go module cache, npm, PostgreSQL, rust-analyzer, Excalidraw and Microsoft's SQL
Server samples (those four cut to 300 KB a file). Of them, 51,106 have one of 44 common extensions, whose language is model-labelled.
A miss is a file that `lang:` with that language doesn't find.

| Extension | Files | Missed by 3d6f28c | Missed now |
|---|---|---|---|
| `.sql` | 1,908 | 1,113 | 0 |
| `.s` | 831 | 557 | 0 |
| `.tsx` | 302 | 302 | 0 |
| `.json`, `.yaml`, `.yml` | 3,154 | 147 | 0 |
| `.rs` | 1,478 | 118 | 0 |
| The rest | 43,433 | 50 | 1 |
| All | 51,106 | 2,287 (4.5%) | 1 |

The one left is a Qt translation named `.ts`, which is XML. The rules were first run on this same sample, which then added one
dialect (Ant's `build.xml`, 12 files), so the last column isn't a held-out figure. `.h` isn't counted: it has no one language.

A filter now takes in Linguist's groups and a short list of our own, since Linguist has no group for SQL. That happens when a query
is compiled, so a result still says `TSX`. For shared extensions, a table of main languages comes after Linguist's heuristics and before
its statistical classifier, which had called `type Id = u64;` XML. Linguist's own "primary extension" can't fill that table:
`.rs` is the first extension of both Rust and RenderScript.

## Attributes

A run keeps one class for each blob and path, shared by all repositories that have it. Two designs were reasoned about, and one built.

| Option | |
|---|---|
| A class in each event | Every event grows. One failed test no longer rules out all 500,000 copies at a path |
| **Attributes in the location's identity** | A group grows by 2 bytes. A change is a remove and an add, as for content |

The price is that a remove must repeat the attributes, so trees keep them, and an export pages by path, attributes and repository.

## Empty answers

A count would have to visit every such file in scope, so an answer says only that there is one. A shard process looks when it has
no hit, in the round that it answers anyway, and stops at the first. `BenchmarkEmptySearch`, with 3,000 binary source files in
the shard, gives what that adds to 1.2 µs (one run, on a shared machine):

| Case | Added |
|---|---|
| One is readable | 0.2 µs |
| `lang:` rules them all out | 0.6 µs |
| `repo:` rules them all out, with 5,000 files in this shard | 24 µs |
| The caller can read none | 29 µs |

The walk has no cap, since one would let unreadable files change a hint. It wasn't measured on 2,000 shards.

In the sample above, 2,483 files are binary, and 33 of those have the name of a text file. Only those give a hint. At first the hint named
`is:binary`, and on real repositories that listed images from the second result on. So `is:binary-source` lists just what the hint is about.

## The cost of a class

A 26 MB file of one line took only 2.5 ms to classify: it counts as minified, and no other rule runs.
With 300,000 short lines after the long one it isn't minified, and it took 914 ms for each path. Now rules read only a text's two ends, once
for each kind of name: 2.8 ms for all 200 paths. The test for minified code still counts the whole text's lines, and no file
of the sample changed its generated flag.

An op that came before its content used to be classified inside Apply. Now whichever of the two is staged last does it.

## The upgrade

A replica rewrites its runs while it opens, so none ever answers by the old rules, and no epoch has to be agreed. In the background it
would have needed one. A shard of 402 MB and 32,039 locations was ready 1.6 s after its upgrade began. At that rate a 10 GB
shard is missing for 40 s more after the upgrade's restart; that wasn't measured.
