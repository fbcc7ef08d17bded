# A machine with no twin

## The problem

[On 160 machines](where-the-time-goes.md), 6 to 8% of searches were given up or lacked shards while a zone was lost, and 43% on noisy hosts. One machine had lost its twin and half of its cores, and its line grew until searches timed out.
Offered 3,000 searches a second, the same cluster gave 373 good answers of the 940 that it could.

## Causes

We found the first two by reading, and the others in tests of the first fixes.

| Cause | Fix |
|---|---|
| **Narrow rounds hid the full machine from [the limit](one-overload-controller.md).** The slowest call counted only if it was slow in each of the last 12 rounds. But about half of all rounds ask few shards, and seldom that machine. They outvoted the wide ones at the median too. The model had only wide rounds | Wide rounds have a poll of their own |
| **A call that came too late was in no delay.** So the limit saw least when the line was longest | It counts with its process's last delay. A stuck process has a short one, and limits nobody |
| A wide round after a narrow one looked like a leap in the network's distance, and was discounted | A round is compared with its own kind |
| The machine's other processes still had twins, and kept their turns. Their own calls were quick, or they kept an eighth | A machine has one latency for its twinless calls, and all of its processes yield and get hedges by that |
| An owner gave the slow process up after 200 ms, and the search's gateway asked it again. The owner was then bypassed, and its heirs did the same | The owner learns the latency from its ping, and reports it. Races and patience allow for it |
| A full process is a little behind the log, and declined after 200 ms so that its twin would be asked | The call says that there is no twin, and the process waits up to 700 ms |

Two more changes come from reasoning alone, since stand-ins can't show them. Calls for a machine that is over 50 ms behind leave every 25 or 50 ms, to share packets. And a process skips a call that has waited five sixths of its time.

## Results

In the model, one machine of 64 can do 300 wide searches a second, and half of all searches are narrow. Cells are good answers in 10 s; then those that were admitted and came late. The capacity is 6,000 in that mix.

| Offered a second | One poll | Wide rounds have their own |
|---|---|---|
| 700 | 5,706; 1,353 | 6,225; 0 |
| 1,800 | 9,605, nearly all narrow; 8,448 | 6,336; 70 |
| 1,800, with four such machines | 7,966, nearly all narrow; 6,858 | 6,342; 0 |

The simulated machines were made eight times slower, so that their cores are the limit on five real ones. The host was shared. Before is 909f68f7 with the pushes' least rate restored, and after is 39304075.

    spur-lab width machines bin/spur --gateways 3 --processes 192 --shards 384 --repos 150 --mean-files 4 --packet-cost 5us \
      --slowness 8 --searches 85 --pushes 8 --access-changes 2 --duration 16s --scenes zone

| Three runs of each, in turn | Before | After |
|---|---|---|
| A zone lost: p50, ms | 400, 393, 470 | 240, 247, 234 |
| Refused or cut short | 3.8, 4.0, 9.2% | 0.1, 0.2, 0.1% |
| Lacking shards | 19, 9.5, 5.7% | None |
| The 8 s after its return: refused or cut short | 17, 6.3, 15% | 0, 1.0, 3.0% |
| Lacking shards | 15, 14, 11% | None |
| Before the loss: p50; p99 | 64; 232, 68; 271, 66; 165 | 62; 228, 63; 180, 67; 211 |

With `--per-machine 2 --searches 115`, the survivors can't carry the load. One run of each step shows what the wait for the log gains alone:

| A zone lost | Good answers a second | Refused or cut short | Lacking shards |
|---|---|---|---|
| Before | 88 | 21% | 26% |
| All but the longer wait | 102 | 8% | 15% |
| With it | 103 | 7% | 1.6% |

The other changes weren't timed apart.

## Three times the capacity

These are single runs. The capacity is what 64 clients for each gateway get without pause, or the best step of a ramp.

| Cluster | The limit | Capacity | Good answers a second at three times that |
|---|---|---|---|
| Simulated machines, two processes each, with pushes and uneven users | The shards' cores | 146 | 117 before, **146** after |
| Eight processes each, and even users | The same | 171 | 174 before, 172 after |
| `width stand-ins --gateways 2 --gateway-cores 1 --packet-cost 130us` | The gateways' cores | 196 | 205 |
| `width real --overload`, 16 processes on one core | The shards' cores | 386 | 538 |
| The same on two, and a gateway with a third of a core | The gateway's core | 584; 624 | **299; 291** |

**A narrow cluster's gateway misses the 90%.** A search costs it 0.55 ms and a refusal about 0.11, over half of that in `net/http` and the kernel. Two refusals for each answer then take half of its core. To reach 90%, a refusal must cost a twentieth of a search.
In a third such run, and in two of `stand-ins` at 1,200 a second, waits reached 12 s and outlasted the overload. The load generator had three cores and fell behind, and in the one run that we watched, the gateway was idle meanwhile. We didn't rule out a pile of connections at the gateway as well.

## A machine that stands still by fits

[On 498 machines](a-thousand-machines.md#the-second-run), about eight twinless machines that lost half of their core filled up, and 4.5% of searches were given up. So a tenth less work for them would matter.

The model above gave such a machine a steady latency, which races allow for. A real one stands still by fits, so its parts are often twice as late as usual. Each was then raced, which asked the full machine again, in a packet of its own and just when its line was longest.
**An owner with twinless machines is now raced only if its own hop or ping is late.** It is pinged after 25 ms of silence, and not 100, so a stalled one is still raced after about 75.

On a virtual clock, one process served its calls in order, and stood still for half of the time. Each cell is before, and then after, for 800 searches. A ping cost as much as a call.

| Mean fit, ms | Load on what it has | Calls for each search | With pings | p50, ms | p99 |
|---|---|---|---|---|---|
| 20 | 60% | 1.08; 1.00 | 1.17; 1.06 | 19; 15 | 197; 135 |
| 20 | 90% | 1.06; 1.00 | 1.15; 1.06 | 47; 27 | 248; 183 |
| 50 | 60% | 1.10; 1.00 | 1.23; 1.09 | 45; 32 | 319; 302 |
| 50 | 90% | 1.06; 1.00 | 1.16; 1.08 | 151; 87 | 604; 415 |

**On simulated machines the gain doesn't show.** These are three runs of each in turn, on four cores of a host whose load was far above its cores. The middle build is 13e279b8 with the races put back. The first run of the last was starved, and gave up 11% before the loss.

    spur-lab width machines bin/spur --gateways 3 --processes 192 --shards 384 --repos 150 --mean-files 4 --packet-cost 5us \
      --slowness 8 --per-machine 1 --searches 110 --pushes 8 --access-changes 2 --duration 16s --scenes zone

| Given up, % | c81d0b10 | With races | 13e279b8 |
|---|---|---|---|
| The first seconds without a zone | 6.8, 19, 8.5 | 0, 0, 0 | **48,** 0, 0 |
| The zone lost | 1.0, 2.4, 0 | 0.08, 0.08, 0 | **7.3,** 0, **1.7** |
| The zone back | 17, 6.1, 0 | 8.2, 0, 0 | 1.6, 1.3, 1.2 |
| Lacking shards then | 0.3, 0, 0 | 0.5, 0, 0 | None |

Both later builds have other changes too, such as fewer rounds for hints, so the first column isn't a measure of this one.

At 115 searches a second, up to 5% of answers lacked shards. In the run that we traced, one full twinless stand-in had fallen behind the visible epoch, and declined after its 700 ms. A stand-in takes its ticks one by one through its line, so it falls behind sooner than a real process should. **A real one that did would also be called missing, and not late.**

Deferring its upkeep wasn't built. Upkeep is about a tenth of such a process's CPU, and most of that is staging, which can't wait. Merges are a sixth of it, and each segment that stays makes every call dearer.

## Not chosen, and what remains

- **A full machine with no twin still sets everyone's rate.** The other choice is to answer without its shards, and a busy shard isn't missing. Refusing the excess gives the most whole answers. Narrow searches are refused with the rest, since a search's width isn't known before its turn.
- **A wait for the log that follows the process's wait for its cores** was built first (850aab5c). That probe sees only a part of the wait, and a process with a twin should still decline soon.
- **Upkeep is as it was.** A merge already steps aside for four times as long as it works while searches arrive. Feeding can't yield, since a replica that is behind can't answer.
- The bound on pushes follows the delay, so a full twinless machine slows them to their least rate before any search is refused.
