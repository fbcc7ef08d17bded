# `spur adopt-store` refused the first release's own folder

**Found by** a model that tested upgrades. With `--accept-loss`, it said that the folder held no backup, and asked for an empty one.

**Cause.** A store was known by its archive, and 3d6f28c wrote none.

**Fix.** A folder of objects counts too.

**Test.** `TestTheFirstReleasesOwnStoreCanBeAdopted`.

**Cost.** None.
