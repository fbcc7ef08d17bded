# An oversized file that an earlier release had turned empty stayed so

**Found by** a tester of the operator's tools.

**How it showed.** 688d9fc indexed the move of an oversized file by its id. After the upgrade, content searches were still called complete, and `GET file` answered 503 for good.

**Cause.** The upgrade classified a location again only if the rules for its path had changed. And a shard gave nothing for such an id, which the gateway took for a missing shard.

**Fix.** The upgrade also classifies each location whose doc stands in for an oversized file. A shard that is asked for that text says that it is oversized, and the gateway answers 413.

**Tests.** `TestAnOversizedFileThatVersion3TookForEmptyIsOversizedAgain`, on a replica that 688d9fc saved.

**Cost.** The upgrade looks up each location's doc once, and reads no more text. The repository's stored tree still lists such a file by its id, until it is pushed again.
