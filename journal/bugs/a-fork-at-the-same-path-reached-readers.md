# A fork at the same path reached the readers

**How it showed.** A clone that others could read was replaced by a clone of its private fork. A plain `spur push`, `spur up` or `spur sync` of the folder gave the fork's files to those readers.

**Cause.** [The proof](../guesses.md) was shared history, which a fork has. The manual called that a limit, but git does know where a clone came from.

| Option | Against it |
|---|---|
| Require a fast-forward | A fork that is ahead is one, and a rebase isn't |
| Write a mark into `.git`, or note its inode | CI clones afresh for each job. Spur writes nothing into what it reads |
| Require the reflog to show that each new commit was made here | Linked work trees, pushes and other tools leave no such entry |
| **Note the clone's remote, and refuse commits that only another remote has** | A changed `origin` needs `--repo` once. A merge from another remote waits until it has been pushed to `origin` |

**Fix.** A repository's origin has a hash of the clone's remote, without protocol or login. Another remote makes the push a guess, which the catalog refuses if there are readers.
The note changes only with the files, or by `--repo`. Otherwise a fresh fork, which is at the indexed commit, would note its own remote and be followed from then on. Such a fork no longer changes the links either.
A fork that is fetched into the original's work tree shows by its remote's branches, or by `FETCH_HEAD`.

**What is left.** Two repositories with no remote, or commits whose remote has been removed, look like the user's own work. A repository from an earlier release has no note, and takes that of its next push.

**Tests.** `TestAForkGetsNoReaders`, `TestACloneOfTheSameRemoteIsFollowed` and `TestAForkInAFoldersPlaceGetsNoReaders`. `TestNoReaderGainsFromAGuess` had no forks, and its oracle had the same wrong proof. It now knows each fork's commits. All 12 seeds fail before the fix, and with it they make 89 forks and prove 99 changes.

**Cost.** Up to three more gits for a push of a new commit, and five with several remotes. A push with nothing new starts none.
