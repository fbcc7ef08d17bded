# A divided folder was pushed whole again

**Found by** a tester of the fixes to pushing. 688d9fc did the same.

**How it showed.** A public plain folder got a clone and was divided: its `.env` was left out, and `payroll/` became a private repository. Once the clone had left, the next `spur push` gave both to the old repository's readers.

**Cause.** Only the disk, and a follower's memory, said that a folder was divided. The refusal covered just the paths that were given, if the token could only push or the machine had a new name.

**Fix.** One rule: the repository of a folder that has been divided gets no more files until `--repo` names it. The push that finds the division marks the repository, and every push looks for the mark in the repository that it is about to replace, however it got there.

| Where the mark could be | |
|---|---|
| In a follower's memory | [Tried](up-revives-a-divided-folder.md). It is gone at the next start. |
| Nowhere: infer it from the repositories that came from under the folder | It misses links and deleted repositories, and would refuse a folder that was first pushed after its clone had left. It is kept only for commits of earlier releases, which have nothing better. |
| A note in the source | A token that can only push drops the links when it changes a source, and `--repo` would need code to take the note off. |
| The end of the commit, as `+beside` was | Chosen. It is a push of no files. Any later push takes it off, and one that races with it fails on its base. |

Folders that the list doesn't show at their places are now looked up by name at any depth, so that they are marked too.

The refusal's hint said that `--repo` would replace the files, and `spur up` gave the hint of another refusal. Both now say how the division ends, and what the readers then see.

**What no mark can cover.** The server must have heard of the division. If it is restored from before that, or the push that found it failed or couldn't prove that the repository was its own, and the clone leaves before any other push, the folder looks like one that only gained files.
Disk and server are then exactly as in that case, so only a third record could tell. One in the folder would write to the user's files, and one in a cache is lost with each container; neither was built. This is open, and `TestADivisionThatTheServerHasLostStillHolds` is marked.

**Commits of earlier releases.** A tester of the fixes to pushing showed the inference [wrong both ways](upgrade-divides-a-whole-folder.md).

**Tests.** `TestADividedFolderIsNotPushedWholeOnceItsRepositoriesHaveLeft`, `TestOnlyItsNameEndsAFoldersDivision`, `TestAPushThatADivisionOvertakesIsRefused`, `TestADivisionByAnEarlierReleaseShowsInTheRepositoriesThatItPushed`, `TestADividedFolderStaysSoForAFollowerUntilItIsNamed`.

**Cost.** A folder's commit now ends in `+whole`, so each is pushed once more, with no uploads. `spur push` of a plain folder reads its folders twice, if asking by name has found one. With a token that can only push, it looks up each folder above a repository by name. A folder that an earlier release divided and then pushed whole again needs `--repo` once. None of this was timed.
