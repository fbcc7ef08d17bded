# A new query at an old snapshot used the old names

**Found by** a tester of the fixes to access.

**How it showed.** After a rename, `repo:NEW` with an earlier `snapshot` found nothing in a complete answer, and `-repo:NEW` returned files of NEW.

**Cause.** A query's names are looked up at the snapshot, so that all its pages agree, and results carry the names of now. With the new parameter, a query that had no first page could meet that.

**Fix.** Such a request gets 410 if one of its names has moved, among the repositories that the caller can read. Looking the names up at the present would work for `repo:`, but shards know a location's owner only as it was.

**Tests.** `TestANewQueryAtASnapshotUsesNoNameThatHasMovedSince`.

**Cost.** A request with a snapshot and an `org:` walks the changes of access since then.
