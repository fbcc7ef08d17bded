# A store that had been moved was called too slow

**Found by** a model that followed the manual's steps for moving a store. While the leader read the copy, pushes were told that the store was too slow.

**Cause.** Every wait for the leader's check of its store ended with that one error.

**Fix.** The 503 now says that the copy is being read. Pushes can't be taken sooner: a copy may yet be refused, and they would be only there.

**Test.** `TestAPushDoesNotBlameASoundStoreWhileItsCopyIsRead`.

**Cost.** None.
