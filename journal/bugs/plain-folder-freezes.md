# A plain folder froze once a repository appeared in it

**Found by** the review of 688d9fc.

**How it showed.** A build cloned a dependency into a folder that `spur up` followed. No later change was indexed, and nothing said so.

**Cause.** It now looked like a folder of repositories, and the old source was dropped.

**Fix.** A folder that the follower [has pushed as a plain one](up-revives-a-divided-folder.md) stays one, without the repositories under it. Skipping ignored folders in the search would have missed a clone that isn't ignored, and made `spur sync` delete the repositories of a workspace that ignores them.

**Tests.** `TestAPlainFolderIsStillFollowedOnceItHoldsARepository`.

**Cost.** None.
