# A recovery failed if etcd had a disk of its own

**Found by** a model that restored a backup on a machine where etcd's folder was a mount point.

**How it showed.** Every run of `spur recover` stored its seed, and then failed with "device or resource busy". The catalog refused to start, and named `spur recover`.

**Cause.** The command renamed the whole folder. It would also rename a link, so that the new etcd was on another disk.

**Fix.** In such a folder it removes the member's notes, and sets its data aside within the folder.

**Test.** `TestARecoveryLeavesEtcdOnItsOwnDisk` has a link. A mount point needs root, and was tried only with the tester's script.

**Cost.** The old data takes room on that disk until it is removed.
