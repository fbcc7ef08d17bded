# A damaged packed-refs gave another branch

**Found by** a tester of the clients.

**How it showed.** Of 639 cuts, flipped bits and zeroed ends of one small file, 15 made `HEAD` give another branch or none, with no error.

**Cause.** Git takes a branch that it can't find for one that isn't born yet.

**Fix.** Where `HEAD` names no branch, the file's lines and order are checked, and a log of that branch shows that it was lost.
That left 4 of the 15: a bare repository keeps no logs, and a remote shows no damage at all. For those, the repository's `source` now notes the branch that is indexed, and no other is chosen once that has gone.
Comparing commits in place of a note fails both ways: another branch is often ahead of the lost one, and a force-push to a branch that `HEAD` never named isn't.

A well-formed file that has lost every branch is, byte for byte, what deleting them all leaves. That must empty the index, since it is how people withdraw code. It shows no one anything, and the next push or pass after a repair fills it again.

**Tests.** `TestADamagedPackedRefsGivesNoOtherBranch`, `TestABareRepositoryWhosePackedRefsIsCutGivesNoOtherBranch`, `TestARemoteThatHasLostItsDefaultBranchGivesNoOther`, `TestAForcePushIsFollowedOnABranchThatHeadNeverNamed`.

**Cost.** Two more git commands for each push of a bare repository, and one write of its `source` at the upgrade. Whoever deletes the branch that `HEAD` names must point that at another.
A token that can only push leaves the note as it is if the repository has links, since its change of `source` would drop them (`TestNotingTheBranchDropsNoLinks`). Such a repository gets the note at its creation, or from a push or pass with the admin token.
