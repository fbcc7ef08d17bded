# After a rename, a hook made a second repository

**Found by** the review of 688d9fc.

**How it showed.** After `spur repo rename`, a hook with a token that can only push made a new repository under the old name, and the renamed one went stale. So did a hook with `spur.repo`, and any push whose repository was renamed during its upload.

**Cause.** A renamed repository was found only in the server's whole list, which such a token can't read, and only before the first attempt.

**Fix.** Before a push creates a repository, it asks for the [former names](../former-names.md) that it may have had, and follows one whose repository still has its source.
If that has moved to an owner that the token lacks, the push is refused, and isn't told the name. A `--repo` that is typed is still taken as it stands; the hook marks its own with `SPUR_HOOK`, and so must be saved again.
A tester of mirroring found that `spur.repo` at first carried its right to take over to the renamed repository, so that a new one at the old path replaced it. A followed rename now needs the usual proof.
The random test then found that sync, after a deletion or a restore, made a folder's repository again under the admin's name, of which the hook could find no trace. It now takes the name that its path gives.

**Tests.** `TestWhatIsMadeAgainHasANameThatItsHookFinds`, `TestAHookFindsItsRepositoryAfterARename`, `TestOnlyTheHooksConfiguredNameFollowsARename`, `TestARenameDuringAnUploadIsFollowed`, `TestFormerNames`.

**Cost.** A row in the catalog for each rename of a repository with a source. A folder's first push makes two more requests for each level of its path. Renames from before this release left no row.
