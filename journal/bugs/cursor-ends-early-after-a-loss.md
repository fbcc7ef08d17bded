# A cursor ends early when data is lost

**Found by** a tester of the core.

**How it showed.** A cursor got 410 after a second, though it is promised 5 minutes, because a repository in its scope had lost data.

**Cause.** A file's rank goes by its best location. If shards have dropped that, the file comes again later in the order. The fix for those repeats ends the cursor in their place.

**Fix.** None: **this is a limit,** which the manual states. The first fix kept ranking by the damaged repository, which works only while shards still have its locations, and it still serves that case. Once they are gone, the cursor would have to carry every file that it has given. A 410 is better than a wrong page.

| Weighed since, and not built | Why not |
|---|---|
| Go on, with that repository's shards as a gap | Sound shards would be called missing. For a repository on every shard, the page would be empty, which helps less than a 410 |
| Leave out every blob that its tree has | A search would read the store, and leave out other repositories' matches |
| Have only a replica that went on without the push end the cursor | That spares cursors which already lack its shard, and leaves the rest |

**Tests.** `TestACursorEndsWithALossOfWhatRankedIt`.

**Cost.** None.
