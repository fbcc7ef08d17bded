# An absent name was called too broad

**Found by** a benchmark, and reproduced by a model that tested the manual's caveats.

**How it showed.** With 400,000 files that each have `redis`, `rediscover` and `isClient`, a search for `redisClient` was refused on an idle cluster.

**Cause.** Only [half of all 6-grams](../false-candidates-of-literals.md) were indexed, and none of those where the two words meet. So every file was a candidate.

**Fix.** Segments of version 5 have all of them, in the same slots, and the table of shares is trained anew. Indexes of paths keep the half, so that stored ones need no change.

One shard held 349 MB of Go modules, C headers and Python. We searched it for 2,000 absent names, each of two of its 400 commonest words. Some of those modules also train the shares.

| | Half | All |
|---|---|---|
| False candidates in all | 5,974 | 716 |
| Of one name: p99; most | 59; 564 | 9; 38 |
| The shard's disk | 330 MB | 398 MB |

The second column is of a prototype whose paths had all 6-grams too.

**What remains.** A name whose 6-grams all occur in its common parts, such as `assert_parameters`, can still be refused. Longer grams would shrink that again, but only positions end it. `TestAPlainNameWithManyFalseCandidatesGetsAWholeAnswer` stays marked.

**A further attempt.** A script counted what longer grams would do for 2,000 such names, in 41 MB of real repositories. It is a count, and no index was built.

| Gram | False candidates, of the names that are so long | Lists | Postings |
|---|---|---|---|
| 6 | 53 | 2.6 million | 12.7 million |
| 8 | 5 | 5.5 million | 16.1 million |
| 12 | 0 | 11.7 million | 20.9 million |

Shorter names still need the 6-grams, so 8-grams would more than double those postings. No length ends the fault: files that have a longer name without its first letter, and again without its last, have all its grams.
A list of whole words can't end it either, since a literal also matches within longer words. That leaves positions, which are another index.

**A built attempt.** We then indexed 10-grams too, within names whose trigrams are all frequent, in the slots of the 6-grams. One shard held 38 MB of 22 repositories, and was asked for 18,752 absent names of two common words.

| | Today | With 10-grams |
|---|---|---|
| False candidates in all | 1,127 | 718 |
| Most for one name | 54 | 54 |
| The shard's disk | 44.1 MB | 46.2 MB |
| Of 20,000 files with `assert_params insert_parameters`, those read for `assert_parameters` | All | All |

It left the worst names as they were, and those are the ones that get refused, so we undid it. The last row is `TestFilesWithOnlyPartsOfANameAreNoCandidatesForIt`, which is marked.
The other marked test has stand-ins for shards, whose candidates never end. It shows the refusal, but no better index could make it pass.

**Later: a literal is never refused.** Its caller has no longer literal to add, so the hint was useless. The page now ends with `budget`, for the same work.
`TestAnAbsentLiteralWithManyFalseCandidatesIsCutShortAndNotRefused` replaces the marked test with stand-ins. The false candidates remain.

**Test.** `TestCommonWordsThatStandApartAreNoCandidateForTheirName`.

**Cost.** A fifth more disk, and slower indexing. The figures in docs/performance are from before this.
