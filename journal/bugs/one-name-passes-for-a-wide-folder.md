# One shared file name let an unrelated folder replace a wide repository

**Found by** a tester of the clients. It came with [the fix for renamed folders](renamed-folder-is-not-followed.md).

**How it showed.** A folder of 5,200 pages was published with `--repo`, and refilled with 19 private files and a README. A plain `spur push` replaced the public repository.

**Cause.** A folder's list ends at 5,000 entries. A name that a cut list lacked counted neither way, so one of 16 was a majority.

**Fix.** Half of the whole sample must be found. A name that a cut list lacks is asked for as a file, as 688d9fc did with all. Counting it as absent would have refused every changed folder of over 10,000 files in a new container.

That needed a shard, so such a folder was refused while one was down. Now every name of the sample is asked for as a file with a `blob` that no content has. The gateway answers that from the tree, with 404 or 410, and no list is read.

**Tests.** `TestOneSharedNameDoesNotPassForTheSameFolder`, `TestAWideFolderFollowsItsRenamedRepositoryWhileNoShardIsUp`.

**Cost.** Up to 16 small requests, in place of as many lists. The Go client gains `HasFile`.
