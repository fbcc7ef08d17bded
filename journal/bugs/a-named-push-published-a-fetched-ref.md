# A push by name published a branch that its clone had only fetched

**Found by** the random histories of git, in the 189th new seed.

**How it showed.** A clone deleted an indexed branch, and fetched the origin's later commit of it. `spur push --repo` gave that commit to readers.

**Cause.** A ref that only the remote still has moves with the remote, so that CI's fresh clones keep it up to date. The name vouched for that commit too.

**Fix.** It has no evidence. Where there are readers it isn't sent, and the push says that the ref keeps an older commit.

**Test.** `TestAPushByNameGivesReadersNoRefThatItsCloneHasOnlyFetched`.

**Cost.** A job that names a shared repository must have its selected branches as its own, or be trusted.
