# A later reader got the fork that a private mirror had followed

**How it showed.** A model that audited the stated limits let a fork take a private mirror's URL, and then granted the repository. The reader found the fork's code.

**Cause.** A private mirror took whatever id was at its path, and nothing recorded that its commit was unproved.

**Fix.** A private mirror keeps its id. A commit that only its path vouches for [reaches no reader](../evidence-for-readers.md).

**Cost.** A private mirror whose host has made the repository anew waits for the admin, as a shared one did.

**Tests.** `TestALaterReaderGetsNoForkThatAPrivateMirrorHasFollowed`.
