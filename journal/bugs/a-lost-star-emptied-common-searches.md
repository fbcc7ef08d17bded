# After a huge repository lost a star, a common word found nothing

**How it showed.** With 800,000 files on a shard, going from 10 stars to 9 made a search for `errors` end with `budget` and no result. A model that tested a shard's engine found it.

**Cause.** A segment files a doc by its best tier at any kept epoch. The scan met every file there, and queued it for its true rank, before the first hit.

**Fix.** After a refiling, a job lists the docs that rank worse than they are filed, by their true tiers. Scans from that epoch on go by those lists, and each step keeps them true. A merge wouldn't do: until the horizon has passed it must file the docs as before, and it rewrites the whole segment.

**Test.** `TestALostStarAddsLittleWorkToACommonWord`, `TestRandomHistoriesWithDemotionsAgreeWithTheModel`.

**Cost.** Four bytes for each doc of such a segment, and a pass over the docs after a start, a refiling, a huge push or a merge. Searches are as slow as before until that pass has ended, and so are those at a snapshot from before it.
