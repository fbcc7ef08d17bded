# A private repository turned public by moving

**Found by** the review of 688d9fc.

**How it showed.** Under `--public`, one that the admin had made private moved and got a commit, or left a link at its old path. It was public under its new name.

**Cause.** Its old commit was looked for in a clone of depth 1, and only records that had left were considered.

**Fix.** A new repository's whole history is searched for the commit of any private one of the mirror's.

**Tests.** `TestAPrivateRepositoryThatMovesAndGrowsStaysPrivate`.

**Cost.** If any is private, each new remote costs one fetch of its commits. A public fork of a private repository starts private, with a warning.
