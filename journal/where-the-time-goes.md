# Where the time goes at the full width

## The first visit's question

One machine can't say what a packet, a stall or a zone costs on real ones, and the simulated machines were fitted to a single run that kept no profiles. So, on the wide cluster:

1. What does a bare fan-out of empty calls take there? That is the floor under any design.
2. At the peak, are the gateways' machines computing, moving packets or stalled? What takes the leader's 1.6 cores, and what bounds the import?
3. Do [relays on shard processes](relays-or-owners.md) beat owners there, at the peak, past it and without a zone? The simulation and the model disagree.

Packets, stalls and twins all depend on the number of machines, so no smaller cluster answers that.

## The third visit's question

Most of a part's wait was common to all of its calls, and so in its owner's packets. Do proxies on the shards' machines shorten it, with owners and their batches kept? The stand-ins say no, but their packets are cheap.
And does the one overload controller hold its rate at up to three times the capacity, and through the loss of a zone?
## The second visit's question

Relays lost, and an owner's round takes three times the floor. Why is the last call of a part last, why is the last part of a round last, and what do the slowest 1% of searches wait for?
And which of nine settings shorten that? They are switched at random every two seconds, since two runs differ by more than most settings gain. The answers depend on the few slowest of 126 machines, so this takes the wide cluster again.
