# Queries well within the share were refused as too broad

The review of 688d9fc found four ways.

| How it showed | Cause | Fix |
|---|---|---|
| 400 popular files had no match, and the 16,000 after them all did. A page of 149 ms was refused, with "about 5s" | 4% of the limit without a hit was taken for proof, as if hits came at random | A search [first gets as far as a third of the limit reaches](../fair-refusals.md) |
| With 7 of 8 shards down, a query was refused that the healthy cluster answered | The live shard's work was scaled up to the missing ones | A missing shard counts as one that was asked, and has no work. So too for an export |
| One file of 64 MB among the first 256 by id made a scan of 458 ms seem 4.7 s | It stood for a hundred others | For a refusal, the sample's costliest file counts once |
| An alternation of 400 hex ids was said to take 11 s, and took 0.3 | The first files paid for building the DFA, and that was taken for a rate | For a refusal, such states are a cost that ends |

**Tests.** `TestRefusalsAreFairInBothDirections` measures the cost of seeded pages, and judges each against limits on both sides of it. `TestMissingShardsAddNothingToAnEstimate`.

**Cost.** [A refusal takes longer](../fair-refusals.md#what-it-costs).

It was timed against 688d9fc with other fixes, in [the row for 319d667](../cost-of-the-fixes.md).

The estimate still goes by the work that a sample gets through in its time. With a load of about 200 on 32 cores, one affordable search in five was refused, and two of twelve that were far too broad ended with `budget` and no refusal. On the same machine at rest, none was.
