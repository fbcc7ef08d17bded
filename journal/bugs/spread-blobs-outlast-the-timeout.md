# A page of spread blobs ran for many times its timeout

**Found by** a model that tested overload and width.

**How it showed.** A search whose hits were 50 licence texts took 10 s on an idle cluster of 256 shards, and a last page took 27 s on 2,000. Its timeout was 1 s.

**Cause.** Shards count each alias as a hit, and the gateway drops all but one. It asked only for the hits that the page lacked, often one, so thousands of rounds followed. The clock stopped only a search that had used up its allowance.

**Fix.** After a round in which aliases were dropped, the next asks for eight times as many hits. And once the time is up, any search begins at most four more rounds for hits, and four for their lines.

Shards could skip the aliases of blobs that are shown already. That needs a new field in every search, and doesn't help the first page.

**Test.** `TestAPageOfSpreadBlobsTakesFewRounds`, where a page took 111 rounds, and `TestCheapRoundsEndAtTheDeadlineToo`. The search of 50 texts takes 0.4 s, and is whole.

**Cost.** A round after one with aliases may verify more ordinary hits than the page needs, within its usual budget.
