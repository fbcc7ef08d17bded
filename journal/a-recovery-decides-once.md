# A recovery gathers every disk, and decides once

## The problem

Each machine's `spur recover` decided alone, from the store and its own disk. Every run after the first compared its result with the seed
before it, and replaced that if it was longer, or less of a guess. Two known issues came from that ranking, and neither could be mended within it:

- A run on a machine with no catalog [replaced a better seed](bugs/a-later-run-replaced-the-chosen-copy.md), since it couldn't see what that was made from.
- A run that overlapped another withdrew its seed afterwards, so [an interruption left it in force](bugs/an-interrupted-recovery-left-a-poorer-seed.md).

Nothing noticed a machine on which the command was never run, and a choice between two copies of a cluster was made by length.
All options below were reasoned, and only the chosen ones were built. No speed was measured.

## Who decides

| Option | Why not |
|---|---|
| Keep the command, and let the last machine to run it decide | Old scripts would go on working. But runs would exit with 0 and recover nothing, parallel runs would all decide, and nobody would read the loss before it was fixed |
| Have the decider fetch the disks from running catalogs | It needs the secret, a protocol and a half-started cluster. The store is what every machine reaches already |
| **`--gather` on each machine, and one run that decides** | Chosen. A cluster on one machine needs only the second |

The lists of hosts come from the settings of `spur machine`, which its folder now records, and from every gathered note. The log can't give them: it knows only the catalogs that have led.

Gathering sets etcd's folder aside, since no later command runs on that machine. So it asks for `--accept-loss` too, and refuses while the cluster runs.

## Deciding again

The first plan was that a seed is final. That fails when a lost host comes back a minute later, and a cluster can't show whether it has started from a seed.
But no write is answered until the archive has gone past the seed, so replacing one is safe whenever the new run has all that the old one had.

So the decider gathers its own disk too, and nothing that was gathered is deleted until the recovered cluster has archived. Every decision then
has the same inputs or more, and needs no comparison. A seed's writer is the hash of its note's name. Without that note, as for a move's seed or an earlier release's, the seed is history to go on from.
A disk that has more than such a seed is another history, and needs `--keep`.

The disks lie among the archive's objects. As ordinary parts of checkpoints they would be collected by a cluster whose full store takes no archive, which is just the cluster that gets recovered twice.

The price is one more upload of the catalog, beside the two checkpoints that a recovery stored already.

## Stale notes

A note from an abandoned or finished recovery must not count for its host, whose disk has moved on. Clocks can't tell, and one epoch can't either, since the shorter of two copies never raises the archive's end.
So a note has each writer's last epoch, and counts while no leader has passed that. Its disk stays a candidate even then, since that can only add writes.

## Two deciders

The store has no conditional write. With the same inputs two deciders agree, unless their `--keep` or `--lost` differ.

| Option | Why not |
|---|---|
| A lock object | A dead run holds it for ever, and a timeout can't stop a run that is only paused |
| Withdraw the seed if another has appeared | That was the bug: the seed is in force until it is withdrawn |
| A claim that is an object of the log's archive | A running cluster would take a stray one for another history, and stop |
| **The generation's marker is the claim** | Chosen. A recovery stored one first anyway |

A run stores its marker and then lists them, so of two that didn't see each other at most one goes on. A run that did see a marker jumps a whole gap of epochs past it.
The slower run's seed is then never the newest, whenever it lands, and no catalog starts from a seed that has a later generation's marker beside it.
The tests break a run before each of its requests to the store, and then kill it, or run another to its end meanwhile.

## Histories

The decider folds the furthest disk, then each disk that this doesn't contain, and then whatever objects of the archive are left. A cluster that has never been copied needs one fold.
More than one result is a refusal, also for `spur up`, where the folder could have stood for the choice: an operator who types `--accept-loss` has accepted seconds of loss, and not another copy's week.
A host names a history only if its disk is in that one alone. A disk from before the copies parted would otherwise choose by the order of the listing.

## A leader that missed the recovery

The plan was to make pushes wait for the leader's listing after each gap in its archiving. A slow store has such gaps all the time, so every push there would wait for up to nine pages.
But a leader already looks for its marker before it acknowledges a push, and lists the archive before it stores a new one. So the recovery [deletes the old markers](bugs/a-leader-that-missed-a-recovery-took-pushes.md), which costs a push nothing.
It does so after the seed, since a leader that lost its marker earlier would find no seed, and mark the store again.

## What is left

The first was later [narrowed](bugs/a-given-up-host-and-old-disks.md), and the other two [fixed](bugs/a-recovery-counted-an-old-note.md).

- A host that is given up and can't reach the store can't tell a recovery from an outage.
- A note counts wrongly if its host's etcd is put back, and the cluster then answers writes without ever extending the archive.
- A run in an empty folder, with no lists of hosts and no note in the store, knows of no host to wait for. Its report says that a disk may have more.
