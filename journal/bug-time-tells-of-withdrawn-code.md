# A search's time tells of code that was once readable

This is bounded, and not closed.

**How it showed.** A public repository was made private. A guess at one of its paths then took a stranger 35 to 68 ms longer if it was right, with no end. The review of 688d9fc found it.

**Cause.** A [sight](sights.md) goes by the events and partitions that are stored, and those of the public repository stay until they are merged. Nothing called for that merge:
only tombstones did, and a change of readers writes none. The content stayed in a public partition too.

**Fix.** An event that takes readers away counts as expiring, as a tombstone does. A segment with a doc in public sight that has no public location left counts as having dead bytes.
So withdrawn code leaves a sight as soon as deleted code leaves the disk.

**What is open.** Until that sweep, the leak is whole, also for deleted files and for commits that a new reader may not see. To end it at once, a sight must leave out all that isn't live at the epoch. Two ways were worked through, and neither was built:

- Holes in the public ranges change with nearly every push. Each hole puts its chunk's other paths in a sieve, so a shard with a tenth of its locations dead would rebuild one of millions of paths several times a second.
- Testing entries as a list is read hides a gram that only withdrawn code has. It doesn't hide a text of common grams, unless every block of the first list is looked up in the runs, at a hundred times the cost of decoding it.

**Tests.** `TestWorkTellsNothingOfWithdrawnFilesAfterTheSweep`. `TestWorkTellsNothingOfWithdrawnFilesAtOnce` is expected to fail.

**Cost.** A shard whose only changes take readers away is now rewritten, at the pace of the sweep.

It was timed against 688d9fc with other fixes, in [the row for d2a30ab](cost-of-the-fixes.md).
