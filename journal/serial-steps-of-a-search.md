# The serial steps of a wide search

This goes on from [ten minutes at the peak](ten-minutes-at-the-peak.md).

## The problem

At half the width, real machines gave a p50 of 40 ms, where the goal at full width is 30. These are the means of that run (31bd675b), from three gateways' metrics over its first 100 s.

| Step | ms | Round trips |
|---|---|---|
| The client's way there and back, which is estimated | 3 | 1 |
| In the gateway, but outside the searcher | 4.2 | 2, for a token that the gateway hadn't seen |
| The catalog's Begin | 6.3 | 1, and 1 more unless it was provisional, as 41% were |
| A sample | 0.5 | 1, for few |
| The round for hits | 25 | 2, a departure, and usually a hedge |
| Lines | 0.2 | 1, for few |
| Names | 1.8 | 1, for about a third |

A round trip takes 2 ms there when all is idle, and 3 to 4 at the peak. So the four that every search needs take about 14 ms, and the wait for a departure 4 more. That is the roofline of this design on that network.

We had suspected the gateway's own work for each search, such as parsing its query. In those gateways' profiles that doesn't show: all of the searcher is under 5% of their CPU, and a call takes its owner about 12 µs.

## A new token

A search waits for its turn in its user's line, so a gateway first asked the catalog whose a new token was. No stage counted that wait. Each gateway learns each token anew, so it grows with the gateways and the users.

| Option | Outcome |
|---|---|
| The catalog names a live token without asking the witnesses | Not built. It saves one of the two round trips |
| Gateways hear of each other's tokens | Not built. A user's first search of the day would still wait |
| **The search's own Begin comes before its turn, and names the user** | Chosen. It is limited to 100 cheap queries a second, since nobody is charged for one that fails |

The first version sent that call without the session's provider, and so let in a session of another provider once. An existing test found that before it landed. The searcher now takes the answer only for the very same request.

## Collections of garbage

A real gateway had 400 MB live, allocated 84 MB a second, and so collected about once a second. That took 8 to 11% of its CPU, and a third or more of that was done by whoever allocated next. Writes of packets did the most, since each allocated a closure.
A search waits for all owners, so with sixteen most searches would meet a collection.

Packets now allocate nothing in the socket, and a wide cluster's gateway has four times the room. That [had been tried](waits-of-a-wide-search.md#what-failed-and-wrong-guesses) with eight stand-ins' gateways, for a small gain. It costs up to 384 MB.

## Fourteen settings in one run

Two runs on real machines differ by more than most changes gain, since other tenants come and go. So 6f33627d, which the next commit reverts, switched fourteen settings at random every half second, in all processes by their clocks.
We fitted each one's effect on those slots' quantiles, against the nine slots around each. The run was of 7d13a5cb with that change. It had 120 s of the peak on 1,008 shards with 107 GB, in 504 processes behind 8 gateways. Its p50 was 51 ms.

| Setting | p50, ±2.5% | p90, ±3.2% |
|---|---|---|
| **A new token has a call of its own, as before** | **+12.5%** | **+14.4%** |
| **No owner is bypassed** | **+10.2%** | **+14.7%** |
| No Begin is provisional | 0 | +2.1% |
| It is provisional also in the first 7 ms of an append | -1.7% | +1.1% |
| Half the gap between departures | -1.3% | +1.5% |
| Half of that again | +4.8% | +2.9% |
| All owners leave together | -2.1% | +0.8% |
| Two thirds as many owners | +4.3% | +6.6% |
| A process that was late is asked last for 100 ms | -2.3% | -2.3% |
| Hedges leave as soon as nine in ten have answered | +0.7% | +1.5% |
| Six times the saved hedges | -2.7% | -4.1% |
| Races at 1.5 times the median part | +2.5% | +3.0% |
| An answer waits 1 ms for its packet's others, and not 5 | -1.5% | -1.9% |
| Names are asked for once all parts but two have come | -0.7% | +1.6% |

The margins are one standard error. Only the first two rows stand out of the noise, so none of the others was adopted. **We had expected most from a shorter gap.** Its packets cost on that network what the wait saves.
The provisional Begin saves about 2 ms of half the searches, which this run can't show.

With sixteen gateways and no switching, the same cluster had a p50 of 38 ms and a p99 of 98. A search's time outside the searcher had fallen from 4.2 ms to 0.3. The gain of fewer collections wasn't measured alone.

## What limits it now

The round for hits takes 28 of those 38 ms, and it is the slowest of ten parts whose median takes 17. A call spends 0.2 ms in its handler and 4.8 outside. So the rest is the tunnels' spread, taken twice at its worst, on gateways that lost up to 38% of their time to other tenants.
We know of no change in the gateway that would reach 30 ms there.
