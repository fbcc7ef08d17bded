# Rehearsing a large step

## The problem

[Refiling](refiling.md) made a huge repository's change of access five times shorter, but it was still one step whose work followed the repository's size. So was publishing a force-push.
Every later entry waited for it: others' pushes, and others' removals of access. Past the leader's 4 s, the shards went missing.

## Options

The earlier entry had weighed only ways to do the work later. Each breaks a rule, since twins must rank alike, and lost code must leave a caller's sight at the change's own epoch.

| Option | Outcome |
|---|---|
| Change the table at once, and refile later | The answer would come in 40 ms. But for seconds, former readers' searches would pay for code that they can't read. New readers, `org:` and `is:fork` would each need an embargo. Not built |
| Keep each huge repository in runs of its own, and give a run a new word as it gets a stamp | That spares only the run, which is a third of the work. Segments' sights are per doc. Not built |
| Let the leader wait for replicas that say they are at work | No shard would be missing, and everyone would still stall. Not built |
| **Do the work earlier** | Events, ranks and sights stay as they are, and so do all stored formats of a shard. A step without a rehearsal is only slower |

## How it works

A replica makes the runs under the epoch `Undated`, and derives the promotions and sights that it would have with them on top. The step dates them, and goes on from those sights as a merge does from its own.

| Difficulty | Answer |
|---|---|
| A run holds the new word, and a reader list has no id before the change | The catalog puts the first command off, takes the ids, and returns the word. A small repository's change is still one entry |
| Sights hold an ending for each location, with its epoch | A batch of endings has a last epoch, which bounds them all. Dating changes one number for each batch |
| A push to the repository is published in between | The step repeats each event since the rehearsal, with the new word. A file that was removed is born and ended at one epoch, and so is never in sight |
| A large merge ends in between | `Maintain` brings the rehearsal up to date. If the step comes first, it keeps the runs and derives the sights itself |
| A removal's gateway or client goes away meanwhile | The log keeps the command, and runs it after 10 s. The first version lost such a removal, which had been logged within 20 ms before |
| That gateway was only paused | Its next attempt gets the result of the one that ran. Otherwise it would be refused with 412 for its own change, or land twice |
| A repository that turns public with a push pending is opening, and changes twice | The gateway waits up to 2 s for a moment with none pending |

## What it gained

`BenchmarkHugeRepository` has 125,000 files on one shard. This is one run of each on busy cores, in ms of CPU:

| | The step at 42a7b6e1 | The step at dfbf0b78 | Its rehearsal |
|---|---|---|---|
| Gaining stars | 172 | under 1 | 109 |
| Turning private | 664 | under 1 | 523 |
| Turning public | 987 | under 1 | 961 |
| Deleting | 332 | under 1 | 319 |
| Publishing a first push | 336 | 32 | 161 |
| Publishing a force-push | 955 | 33 | 457 |

`test/floods/run … settings` has four such shards on four idle cores, beside searches and pushes. These are three alternate runs, in ms. No shard was missing in any.

| | Answered: 42a7b6e1 | fa35a8a8 | Others' pushes searchable, p99: 42a7b6e1 | fa35a8a8 |
|---|---|---|---|---|
| Gaining stars | 280 to 470 | 320 to 365 | 159 to 284 | 213 to 275 |
| Turning private | 572 to 656 | 582, 703 and 1,502 | 453 to 518 | 219 to 240 |
| Turning public | 1,395 to 1,882 | 1,460 to 2,237 | 1,440 to 1,927 | 286 to 361 |

So others no longer wait, and the caller waits somewhat longer: a rehearsal shares its cores with merges, and takes a second entry.

## What remains

- **The goal of 200 ms for the answer is missed,** since that waits for the rehearsal. Its profile is flat: two thirds in sights, and one third in the run.
- A removal from a huge repository holds from its answer, and that can now take 10 s where it took at most 4.
- Past about 4 million files a core, or fewer on full cores, the 10 s run out and the step is unrehearsed.
- So are healing, the two steps of an opening, and a huge push whose repository's access changes between its staging and its publication.
