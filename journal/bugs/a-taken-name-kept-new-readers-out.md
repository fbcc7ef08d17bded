# A rename that had to wait kept new readers out

**Found by** a model that tested sign-in on a real Gitea. The rule that a grant follows a fetch had caused it.

**How it showed.** A repository's new name was held by an emptied one. It went on getting commits, but never another reader.

**Cause.** The failed rename made each step count as a failed fetch.

**Fix.** A step that lacks only its rename counts as a fetch.

**Test.** `TestARepositoryWhoseNewNameIsTakenGetsNewReaders`.

**Cost.** None.
