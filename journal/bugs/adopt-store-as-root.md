# `spur adopt-store` as root left a cluster that couldn't start

**How it showed.** A model that followed the manual ran it as root, for a cluster with a user of its own. It exited with 0, and the catalog then got "permission denied".

**Cause.** It made the store's folder, and files of the catalog's database, as root. `spur recover` and `spur move` already refused that.

**Fix.** It refuses too, and names the user.

**Test.** `TestRootAdoptsNoStoreForAnotherUsersCluster`.

**Cost.** None.
