# A cursor ends early when data is lost

**Found by** a tester of the core.

**How it showed.** A cursor got 410 after a second, though it is promised 5 minutes, because a repository in its scope had lost data.

**Cause.** A file's rank goes by its best location. If shards have dropped that, the file comes again later in the order. The fix for those repeats ends the cursor in their place.

**Fix.** None, so it is still open. The first fix kept ranking by the damaged repository, which works only while shards still have its locations, and it still serves that case. Once they are gone, the cursor would have to carry every file that it has given. A 410 is better than a wrong page.

**An attempt.** We had each cursor carry 8 bytes of every file that it had given. After a loss, the walk began again in the new order, and left those out.
That worked: after a salvage, the next page had just the two files that were left. But no page knows that a loss will come, so all cursors must pay.

| Files given | A cursor today | With the attempt |
|---|---|---|
| 100 | 144 bytes | 1,212 |
| 1,000 | 144 | 10,812 |
| 10,000 | 144 | 106,812 |
| 98,300 | The walk goes on | 413, with no loss at all |

An agent must copy its cursor, and an answer of MCP may take 60 kB in all. We undid it. A list with a bound would save only short walks, and make each of their cursors many times as long.

**No cursor of a fixed size can go on.** Let another repository have n files. The lost one may have shared any half of them, which the first pages then gave. Once its push is gone from the store and the shards, only the cursor can say which half, and that takes nearly n bits.
So either cursors grow, or the cluster keeps a record of each walk that outlasts a loss.

| Weighed since, and not built | Why not |
|---|---|
| Go on, with that repository's shards as a gap | Sound shards would be called missing. For a repository on every shard, the page would be empty, which helps less than a 410 |
| Leave out every blob that its tree has | A search would read the store, and leave out other repositories' matches |
| Have only a replica that went on without the push end the cursor | That spares cursors which already lack its shard, and leaves the rest |

**Tests.** `TestACursorOutlastsALossOfWhatRankedIt`, which is marked, and `TestACursorExpiresOnALossOfWhatRankedIt`.

**Cost.** None.
