# The right file first

**Problem.** A page was in the order of 16 tiers and then of SHA-1, and only the lines already on it were looked at for definitions. For
names in over 50 files, the defining file's mean reciprocal rank (MRR) was 0.19, and in two searches of three it wasn't on the page. At 20 TB nearly every
name is that common. The order must also be the same on every replica, and a page must still stop early.

## Classes, not scores

| Option | |
|---|---|
| Score every match and sort, as Zoekt does | Not built. It reads all matches or cuts them off at a limit, so pages can't follow each other. Zoekt reaches 0.885 this way |
| Reorder within a page | What the first release did: 0.193, and 0.893 for any name |
| **A few classes, each with posting lists of its own** | 0.979. The key is (class, tier, id), and [the ranked scan](ranked-scan.md) makes one pass for each class |

A pass is set up only when the scan reaches it. A source with few candidates is gathered once and sorted by what the lists say, since most shards
have few or none, and seven passes over nothing would cost more than the search. The last pass is over the query's own lists, so the lists of the
classes affect only the order and never what is found.

**Words are posted once.** A list for each case would double them. A word's lower case chooses a family of 8 slots, and its capitals one of those, so exact case is one list and any
case is eight. With [the definitions](definitions.md), the index grew from 0.70 to 0.77 of the content.

**Definitions belong to a language, and a blob has none.** The same content can be `a.py` and `a.txt`. Reading it by every grammar would cost 13 times as much, and
by the first path that came would make replicas differ. So a doc records the grammars that have read it, and a blob that comes in a new language gets
a second copy until the next merge.

**Not built: kinds as classes.** A simulation had functions and types before constants and variables raising MRR from 0.948 to 0.963. Held out, one class
gives 0.979, and 13 of the 28 misses that we read are of that sort, so the most to gain is about 0.01. On 10 GB, where MRR is 0.968, 25 of the 30 that we read are. It would need another list for each name, or a name that is a variable
in a million files would have them all read before the first result. Passes are what a page now pays for, so we left it.

## Functions before methods

`symbol:integrate` in SymPy put the public function last of 14 files, behind methods that call it.

| Option | |
|---|---|
| A third class of definitions | Not built. It adds up to three passes to each search, and renumbers the keys of the cursors that cross an upgrade |
| Demote a method when its file is read | Not built. The major list would still hold every `Close`, and all would be read before the first result |
| Rank by how often a name is used | Not built. Every definition of a name has the same uses unless they are resolved, and a file's rank would change with others' pushes |
| **A method is a minor definition, and isn't in the major list** | Chosen. The function is now first |

A method is told by the start of its line: a receiver, `::` or an indent, and in JavaScript no keyword. So a function under Python's `if`, or in an indented C++ namespace, counts as a method too.
Until an upgrade is finished, searches keep the old order, and take their major class from the list of all definitions.

Methods now tie with constants and variables, and that has a price. On seven repositories (SymPy, Caddy, Fastify, Helix, Rails, Netty and curl; 141 MB), the MRR of 1,000 common names fell from 0.994 to 0.981. That of any name stayed 0.997.
Of the eight misses that we read, six put a top-level variable or constant before a method. The judge counts any method as right, so it can't see the gain.
In three alternating runs of `spur-lab bench rate` on a busy machine, a page took the shard process 0.69, 0.73 and 0.69 ms before, and 0.69, 0.72 and 0.80 after. In the last run every process took 13 to 17% more.
A vendored file still goes first where only it defines the name in the case that was typed, as the order of classes requires.

## Private code

A caller's private code ranks first, so it can't share tiers with public code: everyone would walk it. Blobs with no public location lie on shelves of their own, and a caller
reaches their own through their reader lists. Whatever walking is left is counted for scheduling, and never charged.

That wasn't enough. A scan turns to the reader lists *because* others' files have many candidates, and it charged for ruling out each of the caller's own. So a phrase that only
others had cost a caller with 400 files 81 µs, against 35 without those files. Ruling out is now free on that path, and it costs 40. The rest is the index's false candidates among the
caller's own files, which vary with what else a segment holds. For a caller with no private code and nothing public to find, the charge is zero either way.

## The switch

A replica indexes each old segment again from its stored text, and answers in the old order meanwhile. If each switched when it was ready, twins would disagree. So the leader logs
one epoch, and cursors from before it keep the old order. With 339 MB and the shard process killed part of the way, `symbol:` got 503 for 20 seconds and other searches
went on. A kill loses the work on the segment in hand, which at full size can be minutes.

## What it cost

This is 742cb60 beside 3d6f28c, so other changes count too. Each cell has three alternating runs, on a 32-vCPU AMD EPYC VM, in one shard. "Go" is the `src` and `test` of
Go 1.26 (132 MB), on a quiet machine with the servers on 8 cores. [The small set](../docs/performance/ranking.md#setup) ran beside heavy load. Indexing is the shard process's CPU until 8 or 9 seconds after the push.

    spur-lab bench rate REPOS --server URL --data DIR --limit 50 --max-lines 10 --fresh 1000 --seed 7 --duration 4s --clients 4

| | Goal | 3d6f28c | 742cb60 | Change in each run | |
|---|---|---|---|---|---|
| A page, all processes, ms of CPU: Go | +15% | 1.39, 1.40, 1.82 | 1.77, 1.73, 2.17 | +19 to +28% | **missed** |
| The small set | +15% | 1.28, 1.05, 0.86 | 1.46, 1.23, 1.27 | +14 to +47% | **missed** |
| A page, the shard process alone: Go | | 0.55, 0.56, 0.70 | 0.80, 0.77, 0.95 | +35 to +46% | |
| Indexing, seconds of CPU: Go | +20% | 10.0, 9.9, 11.3 | 9.3, 9.8, 11.6 | −7 to +2% | met |
| The small set | +20% | 15.0, 13.3, 11.9 | 19.8, 16.5, 15.2 | +24 to +32% | **missed** |
| Stored bytes, to unique content: Go; the small set | | 0.71; 0.70 | 0.79; 0.77 | | |

Finding definitions takes about 0.3 s of the small set's indexing, by the rates that `spur-lab ranking definitions` prints.

## What went wrong

- **Shelves outlive their reasons.** `spur push --public` made a repository private and then public. A merge in the next five minutes saw both locations, and shelved each
  file as one that private code shares. The admin's search for `the` then queued 11,595 files to return 50, and short words cost 2.5 ms against the first release's 0.65. Anonymous searches
  were unharmed, which hid it when we tried by hand. Now the admin too goes through the runs where private locations are few, and a new repository is made public at once.
- **We expected a page to cost about the same,** since it reads as many files. [It costs more](#what-it-cost), and the profile is flat: gathering, looking up a
  file's locations twice, and matching a block again to see whether the match is a whole word. Merging that last step into verification is the next thing to try.
- **The last page of a class is slow.** The lists of a later class hold the earlier ones' files too, and a new request doesn't remember them. With files of 1 kB
  that have the exact word, and one substring, a page of 1,000 counts 23 ms of work. The last full page counts 33, 74 and 329 ms after 1,000, 4,000 and 16,000 files, and
  the page after it 17, 68 and 230. So the cost is linear, about 20 µs for each file that the caller has already been given, and all pages together read a file under four times.
  We left it. Word lists are hashed, so a file can't be skipped for being on the earlier one, and a cursor can't carry the ids. Someone who has paged through
  some 50,000 files for each core could get `budget` there at the default timeout, and needs a longer one or an export.
- **Zoekt scored 0.000** in our first run, because it named its repositories without their owners. The comparison now refuses that.

## The large set

angular/angular, ansible-collections/community.general, apache/geode, apache/hadoop, apache/hive, apache/netbeans, apache/nuttx, apple-oss-distributions/xnu,
ARMmbed/mbed-os, aws/aws-sdk-go, bminor/binutils-gdb, bytecodealliance/wasmtime, coreboot/coreboot, django/django, dotnet/aspnetcore, dotnet/efcore,
dotnet/winforms, dotnet/wpf, DragonFlyBSD/DragonFlyBSD, drupal/drupal, eclipse-jdt/eclipse.jdt.core, erlang/otp, golang/go, haiku/haiku,
hashicorp/terraform-provider-google, hibernate/hibernate-orm, illumos/illumos-gate, Kitware/VTK, kubernetes/autoscaler, magento/magento2, mdn/content,
microsoft/DirectXShaderCompiler, microsoft/referencesource, moby/moby, mono/mono, o3de/o3de, OSGeo/gdal, Perl/perl5, postgres/postgres, qemu/qemu, qt/qtbase,
rails/rails, reactos/reactos, ruby/ruby, scipy/scipy, spring-projects/spring-framework, Stichting-MINIX-Research-Foundation/minix, tc39/test262, tianocore/edk2,
u-boot/u-boot, web-platform-tests/wpt, WordPress/WordPress, ziglang/zig.

## The sets

| Set | Unique content | Repositories |
|---|---|---|
| Fresh | 323 MB | abseil/abseil-cpp, apache/kafka, Automattic/mongoose, AvaloniaUI/Avalonia, caddyserver/caddy, doctrine/orm, fastify/fastify, gabime/spdlog, git/git, hashicorp/nomad, helix-editor/helix, jekyll/jekyll, ReactiveX/rxjs, sqlalchemy/sqlalchemy, vitejs/vite |
| Small | 339 MB | apache/lucene, eslint/eslint, etcd-io/etcd, facebook/rocksdb, jellyfin/jellyfin, laravel/framework, mastodon/mastodon, nestjs/nest, redis/redis, scikit-learn/scikit-learn, square/okhttp, tokio-rs/tokio |
| Large | 10 GB | [53 repositories](#the-large-set), of which seven were used in tuning |

Ranking was to add at most 15% to a page's CPU and 20% to indexing, and ranking several words nothing more. This times pages of several words:

    go test ./internal/index/shard -run - -bench SeveralWords -benchtime 5x -source REPOS -dir DIR

## Checked again

Beside 23 other repositories, SymPy's public `integrate`, `solve` and `simplify` each come first, and a top-level function goes before its copies in `vendor/` and `third_party/`. Two faults remain, and each needs a format, since twins must answer alike:

- Linguist doesn't take pip's `_vendor/` for vendored, so those copies rank as source.
- A file that defines both `session` and `Session` shows the first line for `symbol:Session`, if only one line is asked for.
