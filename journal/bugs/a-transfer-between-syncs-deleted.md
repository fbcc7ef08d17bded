# A transfer between two syncs' organisations deleted the repository

**How it showed.** A model that tested syncs and clones transferred a public repository between two mirrored organisations. If the old one's sync had the first pass, it came back private, and without its history.

**Cause.** A sync waited for others that cover the old place, and not for those that cover the new one. A history didn't count as a setting worth keeping.

**Fix.** The host's answer gives the new place, and a live sync that covers it gets a pass first. A repository whose history the admin has set is emptied, not deleted.

**Cost.** A repository that moves to where another sync doesn't take it stays for one more pass of that sync.

**Tests.** `TestATransferBetweenTwoSyncsKeepsTheRepositoryWhicheverIsFirst`, `TestATransferThatNoSyncFollowsEndsTheMirror`.
