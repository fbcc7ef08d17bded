# A full disk panicked etcd

**Found by** a rerun of the case that had shown [the catalog's panic](full-disk-panics-the-catalog.md). It showed once. No write was lost, and the member was restarted.

**Cause.** A job of etcd's panicked while the disk was full. Its log wasn't kept. By etcd's source it was the saving of a snapshot, which comes every 1,000 entries.

**Fix.** Where etcd gives up for lack of room, the process logs that and exits.

**Test.** `TestOnlyAFullDiskEndsEtcdWithoutAPanic` tries the hook alone.

**Cost.** None.
