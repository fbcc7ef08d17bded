# A huge repository's change holds first, and is refiled later

## The problem

With [rehearsals](rehearsals.md), a gateway kept a huge repository's change out of the log until shards had prepared it. Turning 125,000 files a shard private was answered in 0.6 to 1.5 s, against a goal of 200 ms, and a removal could wait 10 s before it held at all.
The log had to keep that command in case its gateway died. And only a step that a gateway knew of was rehearsed: not a take-over's refs, an opening, healing, or a push whose repository changed after it was staged.

## Options

| Option | Outcome |
|---|---|
| Make the rehearsal four times quicker | Its profile is flat, and a larger repository would miss again. Not built |
| File each huge repository under a reader list of its own for good, and give that list to its readers | Every change would cost nothing. But each search would join 125,000 private locations to its sight, which is over 2 ms a shard. Not built |
| Hold the content epoch back, and move only the access epoch | The answer would be quick, and everyone's pushes would wait for the step. Not built |
| Keep the command back, and withhold the repository meanwhile | If the command were then overtaken or refused, complete answers would have lacked it. Not built |
| **Log the change at once, and the refiling when replicas report it ready** | Chosen. It is how a push is published, so the gateway's loop, the kept commands and a call to shards all went |

[An earlier entry](refiling.md#why-it-isnt-done-in-the-background) had ruled the last one out, because a former reader's search could be refused for the hidden files. That was wrong: a search is charged only for what its caller can read.
What remained was time. Code that was public stayed in everyone's sight until it was refiled, which [veils](bugs/time-told-of-a-repository-before-its-refiling.md) have since ended.
Code that was private leaves the sight at once, as in an embargo, so somebody who joins the old team just then learns nothing of it but a size.

## What the two entries needed

| Difficulty | Answer |
|---|---|
| `org:`, `is:fork` and `is:archived` are tested on a location's own word | The view names the few repositories that wait, and for those the scan asks the access table |
| New readers can't be given the old reader list, which other repositories share | They wait, with `lag` and `pending` as in an embargo |
| A replica that catches up from behind the horizon takes words from its table, and would rank otherwise than its twin | The horizon never stops between the two entries. Verification and the rebuilding of locations take a snapshot from before |
| A stream of changes could hold the horizon and the pushes for ever | After 45 s with no break, the fold ends all refilings |
| A staged push has the old word | It is rehearsed again after the refiling, and reported as under way until then |

## What it gained

Turning that repository private was answered in 8, 14 and 61 ms, and gaining stars in 33 to 50, with no shard missing. Turning public still waits for the rehearsal: 1.9 to 3.8 s on those busy machines, against 1.5 to 2.2 earlier on an idle one.

## What the checker found

A build that deferred every change, and slowed a quarter of the rehearsals, ran under the checker while processes were killed. The checker was told that any new reader may be held back until their grant is answered. It found three faults before this landed:

- A grant was answered before its refiling. The follower that it asked had the change, but not the entry that made it visible, and so saw nothing to wait for.
- A new reader's repository had no commit and `lag_seconds` 0.
- The lag's age was that of the oldest refiling of any repository.

After those fixes, two runs of 100 s with 22 kills had 5,488 pushes and 17,719 pages. Their one violation was a lag reported for a repository with no commit, which only that build defers.

## A removal that waits for its new rank

A huge repository that turns private ranks as public until it is refiled. We built the fix that serves a change of stars: the answer waits for the refiling.
With 50,000 files on one shard of a busy machine, the answer took 2.0 s in place of 12 ms, in one run each. Whoever can push a large tree could lengthen that, and with it a sync's next removal. That is worse than a wrong order, so we undid it.

Ranking those files as private at once isn't built. Scans rely on no location ranking better than the tier that it is filed under.
