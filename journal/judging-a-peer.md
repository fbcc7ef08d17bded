# One judge of whether a peer lives

## The problem

A gateway kept a shard process's liveness in six records, each with its own lock, and combined them in three ways. Each fix of [a missing shard](giving-a-process-up.md) had to be made in all three, and a review found a bug between two of them.
[On 498 machines](a-thousand-machines.md#the-third-run), seven answers still lacked shards in the first 6 s of a zone's loss.

## The design

`fanout/liveness.go` is one pure state machine for each peer. Its events are answers, failures, pings and their ticks, the link's state, the catalog's word, and the findings of inquiries. `judge` takes a request's terms, and rules **ask, detour, late or missing.**
Hedges, detours, owners' ranges, giving up early and the final verdict all read that ruling.

| Was | Is |
|---|---|
| `health`, `finding` and `inquiries`, and three rules in `verdict.go` | `liveness` and its `judge` |
| The link's `IsCutOff`, asked in six places under the link's lock | An event. The link still knows its own state, and only the peer's monitor reads it, without a lock |
| `hearing` and `longestLine` | `surroundings`: what the gateway sees of all peers together. It judges none, and enters as a tick's conditions and a request's patience |
| `machine` | A latency that a machine's processes share. It orders replicas, and is no evidence of life |
| Two fading averages | `base/fading` |

A healthy peer's judgement is the zero value, so it takes a few atomic reads and no lock. A seeded test plays random events, and checks each ruling against rules that read only the list of events.

## What else made a live replica missing

With the rules in one place, we listed each way to `missing`. We have no logs of the seven answers, so we don't know which of these they took.

| Way | Now |
|---|---|
| A survivor stalls for half a second, for all gateways | [Late, until the catalog agrees](bugs/a-survivor-that-stalled-was-missing.md) |
| A last replica is behind the log, and declines | [It is waited for, and then late](bugs/a-last-replica-behind-the-log-was-missing.md) |
| A process refuses a call because it has too many | Late |

| Not chosen | Why |
|---|---|
| Never call a process missing before the catalog does | It is the simplest rule. But any paused pair would be `budget` for 3 s, and for good while there is no leader. Not built |
| Count a tick only while every zone is heard | The real cut took 6 s to reach all machines, and the zone was partly heard meanwhile. Not built |
| Have the link push its changes to the peer | One link serves every peer at its address, and peers come and go with the map. Reading it costs three atomic loads. Not built |
| A field by which a process says why it declines | Asking once more needs no new message, and works with the last release's processes. Not built |

**A wrong turn.** At first a last resort was waited for until half of the request's time had passed. A gateway that returns from a cut then waited 450 ms for its own zone's replicas, which are far behind, though a detour led to their twins. It now asks the twin after 200 ms, unless that is down.

## Results

These simulated machines are so slow that the survivors can't carry the load, and fall behind the log. They are three runs of each build in turn, on 32 cores, and the later build has only this page's changes.

    spur-lab width machines bin/spur --gateways 6 --processes 384 --shards 768 --repos 300 --mean-files 5 --per-machine 2 \
      --slowness 3 --searches 400 --pushes 100 --duration 12s --scenes zone

| | Before | After |
|---|---|---|
| Answers that lacked shards | 5, 57, 75 | **None** |
| Given up as the zone goes, % | 35, 47, 45 | **62, 51, 50** |
| While it is lost | 41, 54, 63 | 49, 61, 47 |
| As it returns | 65, 71, 79 | 53, 50, 66 |
| Afterwards | 9, 40, 10 | 5, 6, 5 |

Nearly all that were given up got 429. More did in the first seconds, in each run, and we didn't trace why. The changes weren't timed apart.

## Cost

One round over 504 of 1,008 processes that answer at once, on one core of a busy machine. These are four runs of each in turn, of 3,000 rounds, just before and after the state machine.

| | Before | After |
|---|---|---|
| CPU for a round, µs | 843, 948, 694, 761 | 777, 688, 607, 680 |
| Allocations | 2,561 | 2,560 |
