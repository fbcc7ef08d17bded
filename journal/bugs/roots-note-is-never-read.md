# The cluster couldn't read the note of a backup that root ran

**How it showed.** On a folder store, root's backup met damage and said that the cluster had been told. The note had mode 0600, the catalog failed on it every 15 s, and backups failed until the daily scrub. Found by the review of 688d9fc.

**Cause.** The folder store left its files to whoever made them, and the catalog stopped at the first note that it couldn't read.

**Fix.** What root stores goes to the owner of the store's folder. The catalog goes on past a note that it can't read.

**Test.** `TestWhatRootStoresBelongsToTheStoresOwner`, which needs root, and `TestANoteThatCannotBeReadHoldsUpNoOther`.

**Cost.** One more system call for each object that root stores.
