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
