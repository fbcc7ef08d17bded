# A topic of one repository was refused as too broad

**Found by** a model that tested the catalog at size.

**How it showed.** A caller with 125,000 reader lists got `too_broad` for any topic, after 8 ms.

**Cause.** Each list was priced at a seek, though the iterator is already past most lists that lack the topic.

**Fix.** A list is priced at a seek only if it has a readable row, and otherwise at a seventh of that.

**Test.** `TestAReaderOfVeryManyListsIsChargedForThem`.

**Cost.** The limit is now near 750,000 lists. If hidden rows of the topic lie between all of a caller's lists, the work is several times its price.
