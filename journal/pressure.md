# Pressure

## The problem

[Priority](priority-for-brief-requests.md) dealt with one flooder, and left five faults.

| Seen | Cause |
|---|---|
| Floods from 200 users or 2,000 addresses raised light users' p99 20 times or more, and got up to 6% refused | A caller was heavy by use. Being held back lowers use, and the share took most of a second to shrink. Exports could also hold all of the gateway's memory |
| 4% of the searches of 128 clients that never pause were refused | Least served first puts the busiest user last, so the clients pile up there. With a ninth of 2,300 searches a second, 110 of them wait 430 ms |
| With a busy loop on each core, pushes took 12 to 18 s to be searchable | Each yield, after 150 µs of work, gave the loop a slice of about 3 ms |
| On nearly full cores, shards fell behind until the load ended | Upkeep went least served first. Thirty pushes were each half way through a merge, and none finished |
| A line of 26 MB raised the p99 3 to 7 times | A trace showed copies of 84 and 122 ms into new pages. Go can't interrupt those, so the collector waited, and every search that allocated waited for it |

## The design

[The policy](../docs/limits.md#shares) now judges a crowd by **pressure**: the time for which a caller has steps open. A flooder's doesn't fall when it is held back, and a person's is a hundredth of it.
No threshold is needed: in a crowd, those who press least stay in front. That replaced the shrinking share, the limit in front, and three rules that kept a caller heavy.

| Choice | Why |
|---|---|
| The window narrows at a wait of 1 ms, and otherwise doubles every 50 ms | A silent shard also makes a crowd, of honest users. With three of four processes paused for 4 s, none of 5,962 searches was refused, as before |
| While little waits, a step that has waited long passes the window | Any fair order starves someone in a closed loop. A flood's queue holds too much work to qualify |
| A lane may lose only a multiple of its work by yielding: 1 for small pushes, 32 for searches | Staging then keeps half of its time, and searches still give way |
| Upkeep goes by its start plus four times its work, and one small push at a time merges a shard's buffer | A short job passes a long one, but not for ever |
| Large pushes have their own lane, with a fifth of the weight of longer searches | The p99 is made of those searches, and they had 44% of a core beside a force-push |
| New pages are touched in a Go loop before a long copy | The loop can be interrupted |

## What was tried

Set up as in [the later runs](scenarios-before-d26cf91.md#weak-regexes-and-overload), one to three runs each, on several VMs of one kind. A p99 can be off by half. Only the rows with a commit were kept.

| | One flooder | 200 users | 2,000 addresses | At 3x capacity | |
|---|---|---|---|---|---|
| By use, 710a497 and just before | 1.6x to 2.0x; 3.4x on a noisy VM | 20x, 27x | 37x, endless | 84%, 109% | 460 of 11,913 refused in the closed loop |
| By pressure, whenever 16 steps are open | endless | 9x | 26x | 99% | 5% weak regexes got ordinary searches refused. This had the second rule for yields below, which hurt too |
| Whenever 64 are | 2.0x | 8x | 9x | 111% | Light users' p50 was 21 ms: we think that 57 flooders with cheap requests stayed in front |
| Only among over 64 callers, with 8 steps in front | 2.2x to 2.3x | 7x, 10x | 5x, 6x | 73% | The caller on 32 connections got 1.9 times another's answers |
| Each step adds 20 ms; one caller has an eighth of the window | 1.3x to 1.9x | 5x | 4x | 74%, 79% | |
| Ordinary overload passes the window, 96ce5c9 | 1.6x to 1.9x | 5x to 8x | 17x to endless | 70% to 75% | Up to 2% refused among the addresses, we think for want of memory |
| It has 32 steps in front too, and heavy steps have memory that exports can't take, 88d5461 | 1.5x | 3x, 6x | 7x, 8x | 85% | |
| **It no longer passes the window,** 2b7f160 | 1.9x | 4x | 5x | 83% | That rule earned nothing |

| For yields | Pushes searchable beside busy loops, p99 | |
|---|---|---|
| Always | 12 s, 18 s | |
| None for four times as long as one that took over 2 ms, in the whole process | 1.0 s | A flood's p50 went from 6 to 13 ms: the gateway often holds a core that long |
| **A budget for each lane** | 0.7 to 4 s in four runs; 12 s on a noisy VM | |

Yielding only when the process's cores are full, never in a search's first 30 ms, and first come first served within an owner each showed no gain.

## Wrong guesses

- With 16 clients on one busy shard, the p99 was 18 to 22 ms, and we blamed yields. It fell to 12 ms, and stayed there with searches yielding almost as before. The likely cause was in the queue:
  a lone caller's own first requests looked light, and held it to the window for seconds.
- We expected a narrower window to bring crowds within 1.5x. Even two steps fill the cores, since a long one spreads over all of them.

## What is still wrong

- It is more code again: the queue and the scheduler are about 1,470 lines.
- Crowds miss by 3 to 8 times, well after their start too. The gateway has no priority, and refuses 3,000 requests a second meanwhile. The lab's flood also shares a process with the light users' client.
- A closed loop still has about one search in 1,000 refused or cut short.
- Finding a long line's definitions and building its filter hold a core for 0.5 s without a pause, and decoding its slice is one more long copy.
- In a force-push, decoding and sorting a slice are outside the scheduler, and the collector marks for 20 to 30 ms in each second.
- A stalled export keeps its 3 MB, so 112 of them keep the next out.
- On 10 GB, long alternations of hex ids are cut short.
