# After a shallow clone's push, a purged secret stayed readable

**How it showed.** The random test of git histories found that a clean push was refused as another project's, if the last push had come from a shallow clone. A model that audited the stated limits showed that readers kept the secret meanwhile.

**Cause.** A shallow clone noted no first commit. And a refused push told the server nothing.

**Fix.** The first commit is asked of the origin. Every push, also a refused one, ends by [telling the server what the source has lost](../evidence-for-readers.md).

**Cost.** A shallow clone's first shared push fetches the branch's commits, without their files.

**Tests.** `TestAPushFromAShallowCloneNotesTheFirstCommit`, `TestASecretThatARepositoryWithNoRemoteHasLostIsWithheldThoughItsPushIsRefused`.
