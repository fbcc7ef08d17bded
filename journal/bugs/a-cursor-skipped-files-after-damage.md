# A cursor skipped files once its caller had lost a damaged repository

**How it showed.** `TestAnswersStayRightWhileDataIsLostForGood` failed once in CI, on 1c6e3c90. A search for `org:a OR org:b` lacked one file of one repository, and gave no partial reason. Only the checker's report was left.

**Wrong guesses.** That repository had been damaged three seconds earlier, and the report said "page 1". So we read everything by which a repository is healed, and found nothing.
We also had the load list all files thirty times a second, on single pages, and 24 runs passed.
But the report gave the first page's time with the last page's reasons. The search had several pages, and the repository that lacked a file was sound by then.

**Cause.** A file's rank goes by its best location that the caller could read at the first page, and a damaged repository's locations don't count. The catalog tells shards which repositories are damaged.
Since 859750f8 it has narrowed that set to the query's names, and for `org:` it took the repositories that the caller can read *now*.
So when a damaged repository was deleted, or closed to the caller, it left the set, and began to rank. The files that it shared with sound repositories moved up, behind the cursor, and no page gave them.

With a load that holds each cursor for about a second, 3 of 46 runs failed so. One lacked the very file of the run in CI. With the fix, all 60 passed.

**Fix.** The set also has the owner's repositories that the caller could read at the snapshot, and has lost since. So it is the same on every page.

We then looked for other ways in which a repository could be left out of one page's order and count in the next. Two were open. In both, a repository that the first page left out was marked anew, so that its row looked as if it had ranked that page:

| It was | Because | Now |
|---|---|---|
| Healed and damaged again, and the catalog restarted | Only memory knew of the healing | The catalog reads its healings from their chores |
| Marked again by the entry that deleted it | Only a later entry counted | That entry counts too |

Such a cursor now gets 410, as it did already without the restart.

**The checker** had a gap too. It let "held back from a new reader" explain a repository's absent files, though the answer had others of them. On several pages it then blamed the report of lag, and on one page it said nothing.
It now holds such a repository to its commit, and its report counts the pages.

**Tests.** `TestACursorSkipsNoFileAfterItsCallerLosesADamagedRepository` on real processes, `TestADamagedRepositoryRanksNoPageAfterItsCallerHasLostIt` and `TestACursorEndsIfARepositoryThatItLeftOutIsDamagedAnew`.

**Cost.** None that shows. The catalog already read the rows of the lost repositories.
