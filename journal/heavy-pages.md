# Keeping weak regexes from refusing ordinary searches

The guards described here are replaced by [one measure of cost](one-measure-of-cost.md).

## The problem

At half of capacity, adding 5% weak regexes had up to 18% of ordinary searches refused with 429. Most regexes with no trigram are
affordable on 2.6 GB, so they run, for hundreds of megabytes each. Shards put them last, so they lingered and held the gateway's
window, which meanwhile shrank because searches were slow.

## Options

Each row is one run of `spur-lab scenario weak`, set up as in [the later runs](scenarios-before-d26cf91.md#weak-regexes-and-overload). Other load varied, and so did the rate, so
the rows show a direction and no more.

| Heavy pages | Searches/s | Ordinary p99, ms: before, with weak ones | Ordinary searches given 429 | Commit |
|---|---|---|---|---|
| In the window | 2,000 | both endless, on a busy machine | 17% | |
| | 2,300 | 229 (a stall), 119 | 0.2% | |
| | 1,800 | 42, endless | 20% | fc9f5c4 |
| Outside it, two at a time | 2,200 | 16, 83 | 0.1% | 14bd16b |
| **Outside it, one at a time** | 2,000 | 18, 60 | none | dc2fdec |
| | 2,500 | 26, 532 | 0.8% | 5724707 |

The goal of 1.5x is still missed. Probes of 16 MB and pages under the heavy mark aren't limited, and four shard processes on 8 cores each
keep bulk work to half of their own threads, not of the machine. The price is that a heavy page can get 429 because of other heavy pages alone.

**A stall isn't overload.** One pause of about 300 ms at half of capacity refused 93 searches, as the queue's 256 places are 110 ms of
traffic. A queue now may hold 2,048 for its first 500 ms.

## Not fixed

**A rare literal of common grams.** `/SourceN\w*\(/` is refused on the generated corpus. Only 1,114 files hold `sourcen`, but the index lets through
1.1 GB of 2.6, and the page is estimated at 285 MB against a limit of 268. A probe can't tell a literal that is absent from a regex
that fails around it; counting the two apart in the shard would fix it. We tried reading a probe's few hits generously (fc9f5c4). The page
then ran out of budget anyway, and one lucky hit doubled the limit, so that was taken back.

**`budget` on a whole page.** It is reported if any process ran out, even beyond the page's last file. That is cautious and never wrong,
but it is needless for some pages. A merged answer would have to carry the first key of its gap.
