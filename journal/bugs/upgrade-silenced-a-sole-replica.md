# The upgrade from fed33ff0 made a sole replica's shard missing

**Found by** a model that compared the changelog with the promise that an upgrade makes no answer partial. No release had the bug.

**Cause.** Segments [got a new version](stored-definitions-were-wrong.md), and a replica with an older one answered nothing until it had indexed all its text again.

**Fix.** Version 4 answers meanwhile, as a twin on fed33ff0 would. A query asks it only for the 6-grams and words that it has. `spur upgrade finish` waits for the indexing, since searches after it rely on the new definitions.

**What the first fix missed.** A model that tested it restarted the catalog. The new leader had no reports yet, which passed for the end of the indexing. Now a replica that hasn't reported is waited for.

**Test.** `TestAReplicaThatHasNotReportedMayStillBeIndexing`, `TestVersion4AnswersUntilTheUpgradeIsFinished`, `TestSegmentsOfVersions2To4StillRead`, and `TestASoleReplicaAnswersAtOnceAfterAnUpgrade` with fed33ff0's binary.

**Cost.** Such a query is prepared again for each old segment. What needs the new format begins later, also under `spur up`.
