# A search's time spelt out private code

**How it showed.** With no token, a guess that was repeated 200 times took 3.2 ms if one private file held it, and 2.3 ms if none did.
Letter by letter, a secret of 8 letters took 2,400 searches. A private path gave 29 ms against 3, and a repository's name 13 against 6.5. The review of 688d9fc found it.

**Cause.** Posting lists and their sizes counted everyone's files, so one private file changed the plan and the work of every term.

**Fix.** A request reads the index through a [sight](../sights.md) of what its caller can read.

**Tests.** `TestWorkTellsNothingOfAPrivateFile` builds two shards that differ in one private repository, and wants the same counted work, uncharged work too, from searches, exports and counts by a stranger and by a member.
`TestPathsAreSievedInShortStepsThatAreKept` covers building. Three tests of whole answers ask again after an answer that is late and different, which private code could have caused as well as a stall.
They now also bound the work that the cluster's slowest searches have counted.

**Cost.** [That of sights](../sights.md#what-it-costs).

It was timed against 688d9fc with other fixes, in [the row for 11b91fa](../cost-of-the-fixes.md).
