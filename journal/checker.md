# Checking the promises from outside

## The problem

The five promises are about what clients see while machines fail, so the judge has to work from clients' calls alone.
Those overlap in time, and under faults some writes get no answer and land a minute later, when a paused gateway wakes. A
judge that guesses raises false alarms, and people stop reading it. One that excuses too much passes everything.

The checker, its oracle and the tests under `test/` were written from the API's description before the system ran, and
import none of its code, not even its JSON types. They take one fact from the design: which bits of a blob id pick its
shard, so that "3 shards missing" can't excuse files from 4.

## Choices

These were weighed on paper; only the chosen one was built.

| Question | Chosen | Instead of |
|---|---|---|
| How to judge a history | Each setting is a register, and an answer must fit some value that it may have had during the request. Pushes name their base, so those that landed must form one chain. Cost is linear in the record | A linearizability search, as in Porcupine. One search reads every repository, so the history can't be split by key, and each unanswered write stays open to the end |
| A write with no answer | It may land at any later time. The load then changes that repository's settings no more, and moves to a new name, so certainty isn't worn away by a hundred faults | Assuming that it lands within some seconds, which a long pause makes false |
| A repository with no results | Any commit that it may be at can explain the answer, unless another answer fixed its commit at that snapshot. A file that changes in every push is searched for ten times a second, which fixes most | Checking only the repositories in the results, which misses a shard dropped whole |
| Queries | Generated as trees, printed, and evaluated with `regexp` | A second parser, which would share the first one's reading of the grammar |
| Cutting a process off | A proxy before every listener, which finds the dialling process through `/proc` | Network namespaces, which need privileges |
| Making one replica index late | Cutting its relay off from the store and the gateways | A switch in the product |

What this gives up: registers are judged one by one, so an answer may combine two settings that never held together
within one request. Order among results is checked only by fixed examples.

All figures here are from a 32-vCPU Intel Xeon VM, shared with heavy other load.
`spur-lab check --duration 5m --repos 24 --searchers 16 --pause 60ms` recorded 28,334 pushes and 47,165 pages with
807,700 locations in 24 MB (248 MB of JSON). `recheck` took 36 CPU-seconds and 240 MB. The defaults make about as much in
half an hour.

## Can it fail?

The first run of every fault found no broken promise, which says as much about the checker as about the system. So bugs
were planted three ways: in 32 scripted records, in a proxy before a real cluster (six kinds), and by changing one
line of the system.

| Line changed | Outcome |
|---|---|
| Shards that didn't answer aren't counted | 266 `complete` violations |
| The catalog reads without waiting for the log's head | `cursor`, `durable` and `lag`, but only 4 violations in two runs |
| A publish is applied before staging ends | the cluster never healed |
| A replica doesn't wait for the epoch; a later page waits only for its content epoch | both survived. The shard checks both epochs again, so neither changes an answer |
| A shard lost between finding hits and fetching lines isn't counted | **survived** random kills, pauses and cuts |

The last was a real hole, for two reasons. A small cluster sends lines with the hits, so 12 shards never had a second
round. And a kill seldom falls in a gap of a millisecond. `TestConnectionsKeepBreaking` has 100 shards and breaks a
connection at one packet in 40, and finds 48 violations with that line changed.

## Stricter rules of access

The first checker passed a release in which a snapshot gained what was opened after it, a new reader saw a commit that had
been replaced, and an abandoned grant undid a later revocation. It had been written to a contract that allowed all three.

The hard question was what a client knows after it hangs up. These were weighed on paper.

| Option | Verdict |
|---|---|
| A write is fenced once the client closes its socket | Unsound. A network can deliver the request and hold the FIN, and then no gateway can tell |
| Never fenced, as before | Sound, and blind to the bug |
| Fenced once the FIN is acknowledged (`SIOCOUTQ` is 0 after a half-close), or after a 503 | Chosen. A paused gateway's kernel still acknowledges. A proxy would too, hence `--proxied` |

Each assignment to a register now has a second time, from which later writes are ordered after it. That one field covers
settings, teams, names, versions and tokens. An `ETag` is one more register, and shows a late write even where it sets
another field than the write that it overtook. Pushes were already fenced by their bases, so the load sends some full pushes
without one, and only when no other push of that repository is unanswered.

A new reader needs two rules, since the contract leaves room between them. A commit is forbidden if, at some instant after
its replacement, the settings were shut to the caller and to all the caller's teams. No commit at all is allowed if no
single entry of the settings let the caller in throughout. Someone who is moved from one team to another may get either.

One planted bug survived at first: a gateway that leaves a held-back repository out of `lag` for its first 10 seconds. The
grant is unanswered for just those seconds, so the checker couldn't know that the caller was a reader. But such a page
names the repository in `commits` with no commit, which proves it. With that rule the bug gave 8 violations. The other ten
new bugs, five of them late writes of each kind, gave from 17 to over 2,000 each in their first run.

## What the faults found

No wrong answer and no lost push. The longest run was `go test ./test/faults -run Random -rounds 60` with the seeds 101 and
102: 1,800 faults, three at a time, under 20,353 pushes and 68,996 pages. These did turn up, and all but the last are fixed:

- **Weak regexes weren't refused,** three times over. The probe took unverified candidates for verified ones. Then it was
  diluted by a few hundred tiny files of better rank, and estimated 86 MB of a true 352. Then it passed on an idle machine and
  failed 4 of 4 on one core, where 100 ms saw too little to judge by: refusals stopped just when they were needed. Cost
  had also been counted in bytes alone, and a pattern that defeats the DFA is twenty times slower a byte.
- **A deleted repository stayed on disk.** A change that cut the cost of merges let a few dead bytes wait a second for
  every 4 KB of their segment. Tests with churn can't see this, since other merges sweep them up. It takes an idle
  cluster and a small deletion.
- **A data race** in export, between the timer that pins its snapshot and the code after it. It needs an export slow enough
  to pin, and showed only with every process built with `-race` and shards down.
- **With the object store down,** a push's error didn't mention the store.
- **Losing etcd's leader** stalled searches for 1.1 to 1.6 s in four runs, with the machine's load average near 200.

## On real machines

Release 3d6f28c took 112 faults on twelve machines, one at a time, with wrong clocks, full disks and a machine destroyed for good among them. No promise was broken in 154,000 pages.
At 48d1130, thirteen machines with 40 tiny shards took 219 overlapping faults in 8.5 minutes: kills, pauses, 19 power cuts, partitions, slow disks and links, empty and old disks,
and damaged files. No promise was broken in 26,300 pages and 5,200 pushes. Searches stopped for 10.6 s when all three of the catalog's machines restarted.
Its three rehearsals at ec04767 (seeds 1811 to 1813) broke no promise either, and taught two things:

- **Short random faults seldom hold a push for 10 s,** so they hardly test a grant that gives up waiting. Blocking the shard machines' calls to gateways and the store for 25 s gave 11 such grants, all answered rightly.
- **The manual's `sync` after Garage's layout is needed.** Our set-up had skipped it. When all hosts lost power six minutes later, none could read its layout, and the store was down for 2.5 minutes, until
  we applied the layout again by hand. Nothing was lost. With the `sync`, the same power cut healed by itself.

A run at f0a1ac4 had 190 shard machines at the peak. Its first partition took every 19th machine by name, to avoid twins, and got five whole pairs:
a machine's one twin was 95 places on. The answers counted 25 missing shards, and the machines' folders showed just those 25. A second run then cut off ten from one half of the list.
It still gave 7 partial answers of about 0.9 s each, all begun within 1.5 s of the cut's completion, though every shard had a live replica. Their cause wasn't found.

## Wrong guesses

- That a 400 never answers a valid request. Reading a binary file gets one, which the API leaves open. The rule now allows
  it for binary files only, and still checks access.
- That 96 MB of candidates must be refused. The contract allows `budget` there, and the system's limit is 256 MB. The test has 350.
- That a free port stays free for a moment. A child that is between fork and exec holds a copy of the closed listener, so
  proxies now keep the listener that they were given.
- That a healthy cluster never answers 503. Three clusters did at the same second, when the shared disk stalled etcd for 15 s
  or more. The API tests still treat a 503 as a failure, so a disk that stalls fails them.

## What other recorders found, and this one missed

| Kind of bug | Why it was missed | Now |
|---|---|---|
| An export or a search drops a repository in silence | A repository was owed only if its reader had it throughout. And no client held an export across a change | Without `access_lost` it is owed. Writers hold exports across deletions, and a reader leaves and returns in mid-walk |
| `access_lost` with nothing lost | Any doubtful repository in scope excused it | In an export it needs a possible match |
| A ref is named as searched and wasn't, or the reverse | The closing `refs` weren't read | The rule `searched`, also for counts |
| Lag of a default branch that is being renamed | Every default branch was `main` | Pushes rename it, and each commit has its own name |
| A count that is off by one | It could fit another of the commits that were under way | The commit is taken from the group, or read at the count's snapshot. 63 of 63 such planted errors were caught. With shards missing, a count may lack only what so many can hold |

On a build from before those fixes, two runs of half a minute found a resumed export of a deleted ref twice, and a search's silent gap once. The other rules are shown by made-up records and planted faults.
The load has no owner with over 32 repositories and no blob with 1,000 locations, so it doesn't reach the two bugs that needed those.

A wrong guess: that `refs` has all that the names select. `is:fork` and `is:archived` rightly narrow it too.
