# History

## The problem

"Was this key ever committed, and by which commit?" needs every version of every file. Running `git log -G` on each repository took 17 to 27 s for one of them.
History is also where purged secrets lie, so it can't simply be more code with the same readers.

## What to store

A study measured six real histories of 9 to 20 years, as multiples of their heads' text.

| Option | Text | Outcome |
|---|---|---|
| Whole old files | 50 | It must still compare versions to name a commit |
| Shared blocks | 8.3 | It breaks placement by blob |
| A document for each path, with each line's lifetime | 2.9 | Each push rewrites the file's whole past |
| **Patches** | 4.8, or 6.4 with side commits | Chosen. A patch is a blob, so forks share it |

A history is a hidden repository, as [a ref](refs-in-the-catalog.md) is. Watermarks, embargoes, damage, splits, backups and collection go by id, and needed no change.

## Where a patch's commit lives

Its location needs the commit and its place on the mainline. New columns would have changed trees, bundles, runs, digests and every repair that copies between them.
So both are a prefix of the stored path, which [one package](../docs/formats/history.md) reads. It costs 50 bytes a location, and the index of paths leaves it out.

A push must find its base, which may have no patch. A list of commits in the catalog would grow with every history. A **mark** for each mainline commit is one more file, and so is repaired as any other is.

An id that follows from the parent's would have spared a lookup for each `repo:`. But turning history off and on would then reuse an id at once, which refs' guards forbid. So histories draw on the refs' ids, and the catalog translates names.

## Withholding

| Option | Outcome |
|---|---|
| The client deletes what a force-push abandoned | An old or crashed client leaves the secret searchable |
| The server deletes the history at each doubtful push | Any old client would cost a new import |
| **Withhold it in the entry that accepts the push** | Chosen. Only a later push that proves its chain ends that |

The history's row counts its rewrites, and each push carries the count that it began with. That refuses an upload which a rewrite has overtaken, and keeps an earlier pending push from ending the withholding.
A search leaves out a history whose row in a small table is set, or was written after its snapshot. So old cursors lose it too, and the table needs no intervals.

The second check of a page's locations doesn't look at that table. It would drop results from a search that began before the rewrite, and not say so. The check between an answer's pieces does look.

A side commit takes the date of its merge, which comes later in the body. One merge can bring in another repository's whole history, so its patches wait in a temporary file past 2 MiB.

## Ordinary searches beside histories

Django, PostgreSQL and Rails, the last one private, were on four shards in one process. Their heads have 236 MB, and their 201,336 commits have 799,558 patches of 1.6 GB.
A reader sent the same words to each cluster in a random order, on a busy machine, and all answers were equal. Four searches in ten had a scope. The figures are the shard process's CPU for a search, in ms.

| | Before this work | Without histories | With them |
|---|---|---|---|
| Patches in the same segments as files | 1.77, 1.70, 1.74, 1.70 | 1.74, 1.66, 1.70, 1.67 | 2.15, 2.08, 2.14, 2.11 |
| In segments of their own | 1.74, 1.78, 1.69, 1.74 | 1.72, 1.72, 1.69, 1.65 | 2.17, 2.10, 2.09, 2.08 |
| The same, less what the process takes while idle | 1.60, 1.74, 1.56 | 1.59, 1.73, 1.52 | 1.75, 1.90, 1.70 |
| The same, after a restart of the last two | 1.60, 1.55, 1.51 | 1.88, 1.62, 1.54 | 2.03, 1.67, 1.60 |

So a cluster without histories pays nothing. Beside them, the aim of 5% holds once a restarted process is warm, and is missed, at 10 to 12%, in the process that made the import. We didn't find the cause of that. Gateways and catalogs took at most 2% more.

We measured again just after 22edceeb, with Django and a private Hadoop, whose histories have 369,269 patches. Each run is 2,500 searches.

| | Without histories | With them | Taken while idle, in ms a second |
|---|---|---|---|
| Django alone, in the process that made the import | 0.89, 0.88, 0.85, 0.75 | 0.90, 0.89, 0.85, 0.75 | 4 and 4 |
| Both, in that process, on a disk that was now crowded | 1.32, 1.25, 1.22, 1.18 | 1.45, 1.36, 1.35, 1.30 | 4, and 20 to 37 |
| Both, restarted with the change below | 1.44, 1.38, 1.26, 1.29, 1.27 | 1.43, 1.38, 1.24, 1.27, 1.26 | 5 and 5 |

A profile gave nine tenths of that idle work to the sampling of quotas, which accounts for the whole gap. It comes in bursts, so taking off a short measurement of idleness errs by a tenth either way, and that may be what we saw before.
A replica is now sampled again only once it has changed. Under constant pushes, a crowded disk's sampling still takes up to a fiftieth of a core, whatever it holds. A first run, while the import's merges went on, is left out.

The first row made us give patches their own segments: merges had spread the files over six of them, where the other cluster had one. The second row showed that the guess had been too quick.
About half of the gap was the sampling of quotas, which runs on a crowded disk and goes through every doc. The first design wasn't measured without that, so the separation's own gain is unknown.
We kept it because the files' segment is now of the very size that it has without histories, and no merge of files copies a patch.
Marks were empty files at first. Any empty file on a default branch would then have led ordinary searches into a segment of patches.

## Searching them

Five names and regexes took 5 to 8 ms for a warm first page in one of those histories, and 10 to 17 ms the first time. `return` took 130 to 450 ms in Rails, since [sorting by date](dates.md#sorting) gathers every candidate.

The index has a patch as it is, with signs and headers. A line without its sign is a substring of the stored one, and plans use no anchors, so no plan changed. The matcher is given one changed line at a time.

## Trends and past dates

The lines of a date are those that mainline commits before it added, less those that they removed. So neither needs more storage.
That holds only if a line matches by its own text and its file's path. `AND`, `NOT` and patterns across lines are refused, since they depend on the rest of a file.

A trend is a count in which shards add up lines by month. A file's patches lie on any shards, so `rev:at.time` is an export that the gateway adds up, again for each page.
Both are whole or refused. A search that lacks a shard only misses results, but a sum that lacks one removal shows a line that wasn't there.

We compared three names in each of those histories with `git grep`, at the start of 2012 and of 2020. All 18 answers had git's number of lines in each file, and the trends agreed.

| | First time | Again |
|---|---|---|
| A whole trend | 18 to 110 ms | 8 to 73 ms |
| An export of a past date | | 10 to 86 ms |
| `git grep` in that one commit | 95 to 992 ms | |

## What remains

- A rewrite that keeps some commits writes the history's whole tree anew.
- A search without `repo:` reads the rows of all withheld and trailing histories, and is charged only for those that its caller can read.
