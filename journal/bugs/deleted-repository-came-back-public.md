# A deleted repository came back public

**Found by** a tester of mirroring.

**How it showed.** The admin deleted a mirrored repository. After `--data` was lost, `spur sync --public` made it again, public.

**Cause.** Only the sync's record knew that it had been there. To the server, a deleted repository and a new one were alike.

**Fix.** The catalog keeps [former names](../former-names.md). Before `--public` applies, sync looks among the deleted ones for its name, its source, or a commit of its history.
A public repository that sync itself deletes, because it left its list, leaves no such row, and so is public again if it returns.

**Tests.** `TestWhatTheAdminDeletedStaysPrivateWithoutItsRecord`, `TestWhatTheAdminRenamedAndDeletedStaysPrivateWithoutItsRecord`, `TestWhatOnlyLeftItsListIsPublicAgainWithoutItsRecord`, `TestFormerNames`.

**Cost.** A row in the catalog for each deletion of a repository with a source, kept for good. Under `--public`, a request for each new repository, and in a pass that has any, one for each 1,000 former names.
Deletions from before this release left no row.
