# A damaged packed-refs gave another branch

**Found by** a tester of the clients.

**How it showed.** Of 639 cuts, flipped bits and zeroed ends of one small file, 15 made `HEAD` give another branch or none, with no error.

**Cause.** Git takes a branch that it can't find for one that isn't born yet.

**Fix.** Where `HEAD` names no branch, the file's lines and order are checked, and a log of that branch shows that it was lost.
Not fixed: a bare repository keeps no logs, so a file that is still well formed is just what deleting or renaming the branch leaves. A remote shows no damage at all. That leaves 4 of the 15, and none in a work tree.

**Tests.** `TestADamagedPackedRefsGivesNoOtherBranch`. `TestABareRepositoryWhosePackedRefsIsCutGivesNoOtherBranch` is expected to fail.

**Cost.** None where `HEAD` names a branch.
