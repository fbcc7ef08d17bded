# A renamed repository was left behind

**Found by** the review of 688d9fc.

**How it showed.** After `spur repo rename`, sync made a second repository under the old name. The renamed one was frozen, and stayed public after its remote closed.

**Cause.** Repositories were looked up by name alone.

**Fix.** Sync finds it in the server's list by its source. So does `spur push`, before it would create one.

**Tests.** `TestARenamedRepositoryIsFollowed`, `TestAFolderFindsItsRepositoryUnderAnyName`.

**Cost.** A `spur push` that meets a new folder lists the server once. A token that can only push can't, and needed [another fix](hook-made-a-second-repository.md).
