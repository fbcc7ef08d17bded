# The leader forgot the room for files

**How it showed.** Models that attacked `--table-mib` found [four cases](restarts-and-outages-gave-room-away.md). Pushes passed it while the fullest process was down, once all had been down for ten minutes, and after a whole restart. And after such a restart, one owner's passing rows got others 503.

**Cause.** All that the leader knew of a process's room was its latest report.

**Fix.** The leader keeps an account for each process, for as long as the map gives that replicas.

- When a promise ends, each process that isn't up to date is charged for those of its shards that the push touches. What the owner must leave to others is charged to that owner.
- Only 2 s of whole and current reports clear the charges. Until then a report can lower the room that is sure, and only a higher limit raises it.
- From format 6 the log keeps each account, to a sixteenth. A new leader begins with those.

**What it gained.** One owner pushed 1,000 files at a time for 36 s, and another pushed single files, on real processes with a limit of 4 MiB. Each figure is one run.

| | Tables afterwards, before; now | The other owner's refusals, before; now |
|---|---|---|
| The fullest process is down | 17.7; 3.0 MiB | 32; 0 |
| The same, and the leader is killed three times | 18.6; 3.0 | 29; 0 |
| All processes are killed three times | 4.5; 3.4 | 51; 0 |

**A wrong guess.** The first version passed all the marked tests, and still reached 4.3 MiB in the last row. It believed any process that had opened and weighed its replicas. We think that those had lost rows in the crash, and had yet to apply them again.

| Other options | Against it |
|---|---|
| A silent process's room falls as the others' does | It was built earlier, and missed the start of the silence. With all down there are no others |
| Keep every promise while a process is silent | Promises don't go by shard, so ten minutes of the peak would count for 480 MB, by calculation |
| Each process keeps its figure on its own disk | Not built. It tells nothing while that process is down |

**Test.** `TestTheFullestProcessLimitsPushesWhileItIsDown`, `TestPushesAreLimitedHoweverLongAllProcessesAreDown`, `TestAFullProcessLimitsPushesAfterEverythingRestarts`, `TestANewLeaderTakesOthersPushesBeforeRowsAreWeighed`, `TestOnlyAHigherLimitGivesAProcessThatIsBehindMoreRoom`, `TestTheRoomForFilesIsKnownAfterARestartWithNoShardProcess`.

**Cost.** While a shard has [no twin that is up to date](a-lost-zone-stopped-all-pushes.md), charges are at the worst case, even for a [guessed size](named-blobs-passed-the-room-for-files.md), and no merge pays them back. So in a long outage pushes may get 503 before the room is really used.
A full process that is down now refuses pushes until its replicas are placed elsewhere, where it did for ten minutes. The leader looks at each process for each entry, which may grow by about 8 KiB.
A process that reports for ten minutes without catching up is believed, and so is one of which the log has nothing.
