# A search's time tells of code that was once readable

**How it showed.** A public repository was made private. A guess at one of its paths then took a stranger 35 to 68 ms longer if it was right, with no end. The review of 688d9fc found it.

**Cause.** A [sight](../sights.md) went by the events and partitions that were stored, and those of the public repository stay until they are merged. Nothing called for that merge:
only tombstones did, and a change of readers writes none. The content stayed in a public partition too.

**First fix.** An event that takes readers away counts as expiring, as a tombstone does, and so calls for a sweep. That bounded the leak, at up to four weeks. It stays, since it keeps sieves small.

Two ways to end it at once were then worked through and given up. Holes in the public ranges would rebuild a sieve of millions of paths with each push. Testing a list's entries would look each up in the runs.

**Fix.** The shard [tracks what is live](../sights.md#the-design) as it changes. An entry is then tested by one bit, and a hole only changes the mask over a sieve that never changes.
The gap went from 70 ms to -46 µs, beside 50 µs between two wrong guesses. That also covers deleted files, changed readers, and files pushed after a caller's snapshot.

**What that missed.** A tester of sights found a gap of 2.5 ms for the withdrawn path of a file with over 48 locations. Three of the four walks over a blob's locations tested the query first, and whether the location was live afterwards. Now none shows a dead one to its filter.

**Tests.** `TestWorkTellsNothingOfWithdrawnFiles` withdraws a secret in seven ways, and compares counted work at once, after a restart, after a merge and after the sweep.
`TestWorkTellsNothingOfFilesPushedAfterTheSnapshot`, and `TestNoWalkShowsItsFilterADeadLocation`.

**Cost.** A shard whose only changes take readers away is rewritten, at the pace of the sweep. A public shard with any dead file is now read through sights too, [at their cost](../sights.md#what-it-costs).
