# Indexing a run's paths took memory without bound

**How it showed.** Found by measuring a shard process at [the limits on paths](long-paths-filled-memory.md), which had not been done. Two pushes of 500,000 random paths of 384 bytes, each within every limit,
took it to 3,532 MB as their runs were merged. The manual gives a full shard 3.5 GB.

**Cause.** One writer indexed all the paths of a run, and a writer holds its postings until it ends. That is several times the text if the paths have little in common. The budget for merges didn't count it either.

**Fix.** The paths are indexed in pieces of 16 MiB, beside the run's files, and those are merged. The result is the same file, byte for byte.

One shard in one process, with `--cache-mib 32`, on four shared cores. All files have one content. Each case pushes two private repositories and waits for the merges. It then runs 50 searches at once, twice,
by path and by content, with and without a token, and makes one repository public. The figures are peaks of `RssAnon` in MB, from one run each.

| Each push has | Built | First push, staged and merged | Second | Searches | Change of settings, and its merge |
|---|---|---|---|---|---|
| 500,000 random paths of 384 bytes | before | 1,848 | 3,532 | 3,080 | not run to its end |
| The same | after | 961 | 1,293 | 771 | 1,106 before the merge |
| 17,000 random paths of 4,096 bytes | after | 656 | 778 | 523 | 724 |
| 2,000,000 paths of 100 bytes | before | 943 | 1,398 | 899 | 1,835 |
| 5,000,000 paths of 40 bytes | after | 1,385 | 2,242 | 1,635 | 3,111 |

The last has 10 million locations, where a full shard has about 6 million. The gateway stayed under 760 MB.

**What is left.** A merge of runs holds its inputs and its output, so one push of 5 million files for one shard grows a process by 1.4 GB. And locations stay in memory, so such pushes add up, by 300 to 500 MB each.
Nothing limits what a token may store, as with content. Only reading runs through the cache would end that, and it was not tried.

**Test.** `TestAnIndexThatIsWrittenInPiecesIsTheSameFile`.

**Cost.** The index of a run with over 16 MiB of paths is written twice, and takes twice its space on disk meanwhile. Its time wasn't measured apart.
