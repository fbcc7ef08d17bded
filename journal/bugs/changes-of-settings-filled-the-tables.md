# Changes of settings filled the tables without bound

**How it showed.** A model found it among the journal's caveats. Thirty changes of the readers of 5,000 files took the tables from 1.1 to 33 MiB, under a limit of 4. Other owners' pushes got 413.

**Cause.** Each change adds an event for every file, and the old ones serve snapshots until the horizon passes. No change may be refused, since it may be a removal.

**Fix.** Such rows count only against their owner's pushes. The leader prices each change. If there is no room, and the repository has already changed since the horizon, its refiling is postponed for `--snapshot-age`. The change holds at once, as a huge repository's does, and all changes until then share one refiling. This needs format 6.

**Test.** `TestChangesOfSettingsLeaveRoomForTheFilesOfOthers`, `TestAStreamOfChangesOfReadersTakesBoundedRoomAndEachRemovalHolds`, `TestPostponedChangesHoldAtOnceAndShareOneRefiling`, `TestOnlyARepeatedRefilingThatLacksRoomIsPostponed`.

**Cost.** That repository's new readers and new rank wait for up to 6 minutes by default, and the horizon waits as long. The tables can still pass the limit by a few copies of what changes: the first change, a closing, and rows that await their merge. An owner with 2.7 MiB turned public and private 351 times in 40 s, with snapshots of 6 s. The tables peaked at 10.3 MiB, and all 85 pushes of another owner were taken. An export that holds the horizon adds a copy for each postponement.

| Other options | Outcome |
|---|---|
| End snapshots early when room is short | Tried at its best, with `--snapshot-age 2s`. The tables still reached 33 MiB, or 11 at two changes a second, since rows go only with a merge |
| Refuse the changes that remove no reader | Not built. Each of those thirty removes one, and a sync whose grants fail may lose its lease |
| Only count the old rows against their owner | They would have no bound, so pushes would go on into a process that is out of memory |
| Give a large private repository a reader list of its own, and change who has that | Not built. Lists would need a history, and changes of stars or visibility would still have no bound |

## What a second model found

- `spur verify` took a snapshot from before all refilings, and so skipped minutes of pushes in silence. It now goes back only for a deletion (`TestVerifyingGoesBackOnlyForADeletionThatIsBeingRefiled`).
- Three owners' changes had a fourth's ten files postponed, and its pushes too once it went public. Others' rows now count only against large owners, and such pushes go on (`TestOthersChangesPostponeNoneOfASmallOwner`, `TestPushesGoOnWhileGoingPublicIsPostponed`).
- A repository had to have more files than there were refilings, so 200 of 25 files still reached 29 MiB. The first 1,024 may now have any size (`TestHundredsOfSmallRepositoriesArePostponed`).

Past those the bug is open (`TestOverAThousandSmallRepositoriesArePostponed`). Every search goes through the refilings, and sends shards those that its caller can read.
We took the bound away, and the marked test passed. But one owner then slows everyone's searches, so we put it back. This is a search's `Begin` in the catalog's state alone, as the best of nine on a busy machine:

| Postponed | A stranger's | The admin's | The admin's view, which shards are sent |
|---|---|---|---|
| 100 | 0.008 ms | 0.02 ms | 1 kB |
| 1,100 | 0.07 ms | 0.2 ms | 12 kB |
| 10,000 | 0.8 ms | 3 ms | 110 kB |
| 40,000 | 10 ms | 20 ms | 464 kB |

## Still open: turning private

A private file takes 68 bytes more than a public one, and shares no price. So an owner at its share who turns private passes the limit for good (`TestTurningPrivateTakesNoRoomThatWasLeftToOthers`).
Those rows are real, the change can't be refused, and a push past the limit must be. So only room that was kept beforehand could help: an owner would have to leave free what its public files would take if they were private.
We tried that in its plainest form: an owner leaves five eighths of what it holds, in place of one. The marked test passed, since its tables grow from 156 to 224 kB. With 20 forks they grow from 1.1 to 4.5 MB, and the bug still showed.
And on real processes with 4 MiB, a lone owner got 413 after 16,000 files, where it had room for 23,000. So clusters that fit today would have their pushes refused, to guard in part against a change that only the admin or a sync can make. We undid it.
