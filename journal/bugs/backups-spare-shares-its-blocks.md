# On Garage, one bad block cost a backup its catalog and the spare

**How it showed.** With a backup on a Garage that has one replica, a tester of operations flipped a bit in each block in turn. For one of them, `spur recover --from` failed with "No other object has its writes".

**Cause.** Garage stores blocks by the hash of their bytes. The spare had the same files under other names, and so the same blocks.

**Fix.** The spare's parts have the kind `part1i`, and every bit flipped. Readers flip them back. A spare that an earlier release left is still read, and the next run that has anything new replaces it.
Rewriting the database for the spare would have needed no new kind, but would copy the whole catalog in every run.

The cluster's own two checkpoints of the catalog may still share blocks. The catalogs' disks and the backup are further copies of those. A backup on the store's own Garage shares all its other blocks with the store, which the manual now says.

**Test.** `TestNoOneBlockCostsABackupItsCatalog`, `TestStoredFormatOfAnInvertedPart`. The tests that flip each of a backup's parts now take both kinds.

**Cost.** A new kind of object, only in backups and the stores that a restore fills. Each destination takes one more copy of the catalog, once. An earlier release can't read the new spare.
