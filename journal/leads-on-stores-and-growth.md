# The testers' leads on stores and growth

Models that tested fed33ff0 left leads that they had seen once, had only read, or had no time for. Each was followed up, on real processes unless it says otherwise. Those without a link were run once, on little data.

## Leads that were bugs

| Lead | Outcome |
|---|---|
| New processes stay empty | [Fixed](bugs/new-processes-stayed-empty.md) |
| A split waits for room beside an empty machine | [Fixed](bugs/split-waits-for-room-beside-an-empty-machine.md) |
| Searches get 503 while the only disk is full | [Fixed](bugs/full-disk-stopped-searches.md) |
| `spur weigh` resets a machine that has restarted | [Fixed](bugs/weigh-forgot-a-restarted-machine.md) |
| An upgrade is finished while a shard's processes are down | [Fixed](bugs/upgrade-finished-while-a-shard-was-down.md) |
| The only etcd host is paused through a recovery, and then runs on | [Fixed](bugs/a-paused-host-missed-a-recovery.md), if it reaches the store |
| An export loses its pin | [Fixed](bugs/export-loses-its-pin.md) |
| A repaired bundle counts as needed again | [Fixed](bugs/split-makes-a-repaired-bundle-needed.md) |
| Halves stay missing | [Fixed by reading](bugs/half-cut-from-a-seed-is-too-old.md). Their checkpoints were spoilt and their disks wiped: alone, with a bad seed, and with no bundles. On neither release were they missing for over 15 s |
| `adopt-store` refuses 3d6f28c's folder | [Fixed](bugs/first-releases-store-was-not-adopted.md) |
| 10,000 readers cost 1 MB a push | [Fixed](bugs/each-push-kept-its-readers-twice.md) |
| An old hook drops the origin | [Fixed](bugs/an-old-hook-dropped-the-origin.md) |
| Two renames have no sync | [Fixed](bugs/sync-records-not-synced.md) |
| Several Garage hosts | They erase what one doesn't, which cost a backup 7 of 200 files. [Fixed](bugs/stand-ins-were-lost-or-ignored.md) |
| The status blames space for a zone that is down | It says to start those machines. It also blamed space in a long outage of the store, and now names that too |
| A split waits for `repair` after the healing | It went on 6 minutes later, which is `--snapshot-age`, as the manual says. The status now says so too |

## Leads that didn't show

| Lead | What was done | Result |
|---|---|---|
| A replay from floor 0 damages more than a salvage | The only checkpoint's locations were spoilt, with every bundle and the disk gone | All 4 repositories were withheld for 11 s, and then healed unasked |
| A lease and a roster through a restore | A backup under a live lease | The lease had ended, so its user got 503. One off the roster got 401 |
| `spur etcd move` is cut short | The leader's machine was killed 3 to 90 ms into it, 7 times, under load | The next run finished. None of 859 requests failed, and `verify` passed |
| Power cuts with three etcd members | 6 cuts of an ext4 image under pushes | All 77 acknowledged pushes were there |
| A disk that turns read-only | ext4 was aborted for 15 s | Requests failed, nothing panicked, and a remount brought all back |
| An outage of the store outlasts `--rebuild-after` | 80 s against 10, with two of three machines wiped | Fully replicated a second after it ended |
| A catalog grows to 6 GB while all shards are down | Three processes paused for 15 minutes, under 13,698 pushes | It peaked at 375 MB, and answers were whole 6 s after they woke |
| Twins that each lack another lost bundle | Their test, 20 times on busy cores | It passed each time. The cache that had made it fail [is gone](bugs/crash-with-the-store-loses-indexed-pushes.md) |
| A cluster never returns from a power cut, on a slow store | 64 replicas were killed after 150 pushes. A mock store then gave four bundles a second | fed33ff0 was whole after 61 s and 242 reads. With the slice log it took 2 s and none |
| Only an endpoint on another bucket answers | Two mock endpoints, so for 40 s. Then the shard's disk was wiped | All 6 pushes got 503, and the 3 earlier ones were restored. 69 objects had gone to the wrong bucket, and none was needed |

With one replica, the receiver of a move may be stopped until it serves. The old replica stays until then, and [from then on its host is called needed](bugs/status-counted-a-replica-about-to-go.md). That wasn't run again.
An endpoint on another bucket, while no right one answers, [can't be told from the last host](bugs/one-endpoint-serves-another-bucket.md).

## Missing shards after a zone's return, and cheap searches with `budget`

[The twelfth and thirteenth checks](promise-checks.md) saw these with seeds 46301 and 47401. The seeds were run again with a later recorder, so the kinds of fault are alike and their order isn't. Each run had one fault at a time.

| Run | Commit | Cores | Faults | Reads | Lacked shards | `budget` |
|---|---|---|---|---|---|---|
| Zones killed, paused or cut off, while 6 shards split to 12 | 4928db9a | 4 | 27 | 46,204 | 9 | 1 |
| The same | fb4e7c3a | 4 | 29 | 38,408 | 14 | 3 |
| The same, beside 16 busy loops | fb4e7c3a | 2 | 14 | 9,053 | 8 | 0 |
| 120 shards on 60 processes, with faults of gateways | 4928db9a | 4 | 15 | 12,355 | 0 | 4 |

The last two columns count searches and counts that had a second or more. All of those came from a gateway that had the fault itself, during it or within 0.9 s of its end. So neither lead showed, and their first cause is still unknown.
The first run did find [22 seconds with no leader in etcd](bugs/etcds-links-stayed-dead-after-a-cut.md).

## The manual's procedures, on `spur machine` with Garage

Each ran once under a load that checks its answers. No request failed, no push was lost, and `verify` passed.

- An upgrade from fed33ff0, back and forwards again; a new machine; a split; three replicas; a move of etcd; a drain; a restore; a moved store.
- A backup in mid-upgrade, restored by each release.
- A recovery in mid-split and between steps 2 and 3 of a move of etcd, while a machine with only shards ran on.
- Zones given to six running machines, and one zone killed.
- One of three Garage hosts lost, started empty, and replaced.

`spur weigh` only refused, as the load was too brief. An existing etcd and two copies on one store weren't followed.
`systemd-analyze verify` (252) has no complaint of the three units in `deploy`, and did name a planted typo. They haven't run under systemd: the machine wasn't booted with it, and `systemd --user` exits at once.

## Leads that stay

| Lead | Finding |
|---|---|
| Only the link between the leader's zone and one other is cut | One or two shards were missing for under a second, in 3 of a tester's 10 such faults. It showed once more, 2.7 s into the cut, and [has since been traced](bugs/one-cut-link-leaves-a-replica-behind.md) |
| An existing etcd that reports no quota | By reading, it gets no reserve for revocations. Only 3.7 is tested, which reports one |
| `spur weigh` called a machine quick whose core was shared with a busy loop | Not run again. By reading, it times only short scans once they have begun, so it sees a core's speed and not the wait for it |
| A replica that can never index again blocks the end of an upgrade | Not run. By reading it does, until its machine is drained or stopped |
| A young etcd member may compare old peer addresses | Not run |
| A repository was damaged in a run that harmed 72 objects | Its disks weren't kept, so it can't be traced. Twelve seeded histories of lost disks and absent objects lost no file |
