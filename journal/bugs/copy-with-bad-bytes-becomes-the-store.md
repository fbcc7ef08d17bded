# A copy of the store with bad bytes replaced the original

**How it showed.** A model that tested backups and recovery found it. A copy with one bad bit, an empty object on S3 or an empty log was adopted, and the original was refused from then on.

**Cause.** A copy was judged by its names, and on a folder by some lengths.

**Fix.** `spur adopt-store` and the leader both read every bundle, tree and checkpoint, and the archive from the older checkpoint on.
The leader still only lists the store of an early release whose log names no marker: it can't tell that from a copy, and a bad byte in the original must not stop an upgrade.

**Test.** `TestACopyWithABadBitIsRefusedAndTheOriginalStillServes`, `TestACopyWhoseLogIsEmptyIsRefusedAndTheOriginalStillServes`.

**Cost.** The store is read twice, and pushes get 503 during the leader's reading. Both log their progress. The time wasn't measured.
