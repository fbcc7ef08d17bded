# Literals with thousands of false candidates

## The problem

The benchmark of [a full shard](../docs/performance/shard.md) refused `additionalId case:yes` as too broad. The shard has no match, but about 11,000 candidates, which are charged 0.36 s.
A gateway with that one shard allows a second. The benchmark supposes 2,000 like it, none with a match, and one caller then has 31 ms of each.

We had expected a fault in the refinement for capitals. It has nothing to offer, since `Id` is too short for its gram, and the query is as costly without `case:yes`.
Among 50,000 ordinary queries, we listed those without `.*` that found nothing within the allowance and expected over 31 ms more. There were 38. Their literals had three causes:

| Cause | Such as | Now |
|---|---|---|
| A literal used its first ten lists, which span about 25 bytes. Boilerplate has those words, and not the rest | `"currently supported within the execution"`, `__initialized__` | Mended |
| Only half of all 6-grams are indexed, and none of those where two common words meet is | `additionalId`, `module_def`, `redisClient` | Still costly, but it gives the hits that it has |
| Every 6-gram is in one common word or the other | `assert_parameters` | The same |

A few were regexes such as `/fn\s+left/`, whose [refinement](refined-plans.md) lets through every block with a carriage return. Without that, which would be wrong, it expects 10 ms in place of 110.
Only 6 of 12,000 queries lost over 20 candidates that way, and all reads fell by 0.2%, so we left it.

## Choosing the lists

We took the 15,639 distinct literals of those queries, in lower case, and a segment with 3.4 GB of text. For each we counted the false candidates before the first hit. 330 of them there are about the limit for a whole shard.

| A literal's lists | Lists, mean | False candidates | Literals over the limit |
|---|---|---|---|
| The first ten, as before | 8.7 | 37,947 | 16 |
| The ten rarest by [the built-in shares](ordering-lists.md) | 9.9 | 28,946 | 10 |
| Ten, where overlap counts against a gram | 9.9 | 26,039 | 9 |
| Six, chosen so | 6.0 | 31,780 | 14 |
| **Eight, or one for every three bytes up to twelve** | 8.4 | 27,662 | 11 |
| Up to 64 | 25.4 | 25,612 | 9 |
| Up to 16, while the next is worth two bits | 7.0 | 58,700 | 26 |

Each further list is a read from disk wherever the literal does match. In a full shard, six, seven and eight lists gave 3.42, 3.45 and 3.51 reads a query, and eight took 2% more CPU than six. Choosing takes 0.4% of a query's CPU.
Giving rarity less weight against spread was always worse. The choice depends only on the query, so it tells nothing of what a shard holds.

## What only another format could do

For the 12,884 of those literals that the segment lacks, we tested each candidate's text for the grams that another index would have.

| Index | False candidates | Literals over the limit |
|---|---|---|
| Today's, with the first ten lists | 23,364 | 11 |
| Today's, with all its lists | 11,573 | 4 |
| Every 6-gram, with no collisions | 1,195 | 1 |
| Every 8-gram too | 217 | 0 |

So the missing 6-grams are nine tenths of what is left, and many of the slowest 1% of queries are such names. We didn't build that. By the [sizes of the lists](index-layout.md) it would store about a quarter more, and leave less of the index cached.
Indexing would be slower, and every released shard would have to index its text again. The next thing to try is to skip only those 6-grams that a built-in table knows to be common, in place of a random half. The rare ones say most, and have the fewest postings.

Nothing in today's lists stands in for them. We considered asking for each byte that could come before or after the literal. That takes over 70 lists, and half of those 6-grams are missing too.
Nor should the limit be raised: 11,000 reads are four seconds of each replica's disk.

## Hits in place of a refusal

Among 2,000 shards such a name usually has some hits. Those that define it or have it as a whole word come first, from lists of their own. If they fill the page, no false candidate is read.
If they didn't, the gateway went on to the other matches, judged them too costly, and refused the query with the wanted files in hand. A search for literals that has a hit now ends with `budget` instead, for the same work.

One with no hit anywhere is still refused, since an empty page would say less. The benchmark counts those as given up.
