# Dropping old reader lists stalled all writes

**Found by** a tester of the core.

**How it showed.** 300 repositories with 10,000 readers each lost one reader, and the catalog was restarted. One snapshot age later, writes took 4 to 7 seconds.

**Cause.** A list has a row for each reader, and they were all deleted by the chore that ended its last use. An entry's chores are bounded by their count, so one entry could delete over a million rows.

**Fix.** That chore only moves the list to a table of unused ones, and each entry drops a few hundred rows' worth of those, or one long list. Weighing the chore in the horizon's step would not do: one entry can end many lists, and the horizon passes whole entries.

**Tests.** `TestOldReaderListsAreDroppedOverManyEntries`. Without the fix one entry deletes all 36,000 rows.

**Cost.** One more row is written and deleted for each dropped list, and its id may be free some entries later. Log format 4. It is not on the path of a search or a push.
