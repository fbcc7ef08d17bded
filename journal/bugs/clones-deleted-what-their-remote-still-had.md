# Clones deleted refs that their remote still had

**Found by** a model that read the rules of deletion.

**How it showed.** An older clone, or one that had fetched with `--no-tags`, by a narrow refspec or by its URL, took a workspace. Its push deleted indexed branches and tags that `origin` still had, and exited with 0.

**Cause.** The clone's settings and reflog were read for signs that it was partial. Without a known sign it passed for whole, and whatever it lacked for lost. Two earlier fixes had each added signs.

**Fix.** A ref now goes only on proof: the reflog shows that the clone had it, or `origin` answers that it has none. The reading of past fetches is gone. If a whole clone can't ask, the ref stays, is stale, and the push fails. A clone that is older than all that is indexed passed for another project, so `origin` is asked about that too.
A shallow clone now also deletes what `origin` has lost, where it used to fail until someone did. A whole bare repository still needs no proof: a host has no reflog, and its remote is a backup or the place that it moved from. So a `--bare --single-branch` clone, which git doesn't mark, still deletes the other branches. After `git gc`, `diff -r` finds it identical to a whole one whose branch was deleted. Asking `origin` for bare repositories too was built, and kept a host's deleted branch public while its backup had it. `TestABareCloneOfOneBranchDeletesNoOther` stays marked.

**Tests.** `TestARefThatItsRemoteListsOutlastsAnyCloneThatLacksIt`, `TestACloneThatIsOlderThanAllThatIsIndexedDropsNoRefs`, `TestABranchThatItsRemoteHasLostGoesWithNoPruning` and `TestARefStaysAndIsStaleWhileNothingShowsThatItIsLost`.

**Cost.** One listing of `origin` for a push that finds such a ref missing. A fetched tag that is deleted only in the clone stays indexed.
