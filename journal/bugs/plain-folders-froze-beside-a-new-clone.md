# Plain folders froze once the repository beside them was cloned again

**Found by** a tester of mirroring.

**How it showed.** Under `spur up`, a folder's only repository was away for three seconds. The whole folder became a repository, and the plain folders in it were never pushed again.

**Cause.** The [fix that keeps a plain folder whole](plain-folder-freezes.md) dropped every plain folder under it.

**Fix.** A plain folder that has a repository is followed, whatever is around it. And while `spur up` runs, a folder that has held repositories isn't taken whole.

**Tests.** `TestPlainFoldersAreStillFollowedWhileTheRepositoryBesideThemIsAway`.

**Cost.** A start while no repository is there still indexes the whole folder too, privately.
