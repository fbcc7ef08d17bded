# Bounding searches when the gateways are full

## The problem

The queue held callers back only when shards reported waits. When the gateways were the bottleneck the shards idled, so it admitted everything: the real collapse refused 3 of 23,943 searches.
On [the benchmark](width-benchmark.md), two small gateways that could do 291 searches a second delivered 26 when offered three times that, and still gave up 6% from five to ten seconds later.

## What to follow

A window on the searches in flight, which follows their times, is the usual answer, and clocks itself. But a search's time includes the shards' work on code that its caller can't read, and that must not decide a 429.
So the bound is a rate, and its signal is how long a byte takes through the gateway's own poller and run queue. Owners send theirs with each part, and the median counts too.

That signal is nearly zero until the cores are full, and then jumps to 50 ms or more. It says nothing of how near the limit is, which made the controller the hard part.

## Controllers

Each is one run on a busy machine: one gateway of two cores, 300 stand-ins, and three times its capacity for 8 s (`--fault overload`).

| Controller | Capacity; delivered, a second | What happened |
|---|---|---|
| Fall by up to 40% each 100 ms while the delay is over 15 ms, and otherwise rise by 5% (80cd4b14) | 339 *; 102 | It also refused 3 to 23% of the ordinary peak, with the cores a third idle. A collection of garbage or a stall of the host was enough |
| The same, with 30 ms | 442 *; 432 | The rate swung between 150 and 900 |
| Remember the rate that was too much, and return quickly to 85% of it (645073d1) | 529; 173 | The first such rate is what was offered, and not the capacity. The queue then took so long to drain that the rate fell to its floor, again and again |
| The rate is a ceiling times 20 ms over the delay, at each arrival. The ceiling moves slowly | 524; 373 | Steady |
| **The same, with 40 ms** (b3f88547) | 458; **379** | Calm within 5 s afterwards |
| The same, with a ceiling that rises by 10% while there is no delay | 474; 371 | It overshot, and 171 searches were cut short, against 5 |

\* These capacities were found with too few clients, and are too low.

Refusals aren't free: the client's connection, its request and the wait in the queue all cost the gateway something, and there are two for each answer.

A model with one queue and no lag passed every one of these controllers after its first tuning, at 89% or more. The real gateway does a search's work in several bursts over 50 ms, and hears of it later still. Only the benchmark told them apart.

## Who is refused, and when

The queue already gave turns to whoever had used and pressed least, and the intake is only one more condition there. In the test, 30 agents send three times the capacity, and none of 50 people beside them is refused.

A search used to wait for half of its timeout. Refusing sooner in every case would turn away a few hundred clients that each wait for their last answer, and that the gateway can serve. So the wait is cut to a tenth only while more wait than can begin in 250 ms.

## A longer gap, and a ceiling that doesn't fall in vain

A lone gateway of two cores, in front of 1,000 stand-ins, still delivered only 77% of its capacity. Its profile showed that refusals took under 4% of its CPU, and packets and feeding most of the rest, however few the searches were.
A trace of the controller showed the ceiling falling to its least while a queue drained, and the cores then idling for 4 s.

| On an idle machine, three runs at once | Capacity, a second | Delivered at three times that |
|---|---|---|
| 483bcdae, three runs | 83 to 139 | 135 to 140 |
| With fewer collections of garbage, six runs | 107 to 141 | 112 to 188 |
| The gap grows to 50 ms on full cores, six runs | 147 to 262 | 165 to 230 |
| To 75 ms, six runs | 190 to 285 | 184 to 248 |
| **And the ceiling stays while the delay falls or the rate is at its least,** and a larger departure's own wait doesn't count (271dec19) | 304, 266, 313 | 218, 246, 290 |

So the share of capacity had been a poor measure: the old controller also refused too much while the capacity was being found. Stretching the gap from a wait of 10 ms on, and not 30, doubled the median at half of the capacity, since a departure alone makes that wait.

## What is left

The signal doesn't say whose work fills the cores. If pushes or another program do, searches are held to as few as 30 a second on each gateway. That floor [now follows its cores](stuttering-gateways.md).
