# Auditing what died

## The problem

The merge policy needs each segment's dead bytes. An audit counted them by looking up every blob, whenever a merge of runs met an expired event. That took [3 to 18% of a full replica's core](the-deep-cluster.md#what-stands-in-the-way).

## Options

| Option | Outcome |
|---|---|
| Pause 30 s between audits for each GiB | It was the stopgap, and is deleted. Each audit still made a million lookups, and a full disk got no pause |
| Estimate from a sample | Not built. One deleted secret must start the clock of a sweep, and a sample misses it |
| Count in the merge of runs, with no audit | Not built. A merge sees only its own runs, and neither pins nor holds |
| **Name the suspects, and keep the findings with each segment** | Chosen (1c7034ea). `index/shard/audit.go` explains it |

A merge of runs names the blobs that it left with no location, or with only private ones. A discarded push, a released hold and a push that revives dead content name theirs. All blobs are looked up only after opening, after a gap or a hold on all content, and past 65,536 suspects.
Findings aren't saved, so no format changed.

## Results

In a shard of 515 docs, deleting 3 files costs 3 lookups, and 5 more cost 5 (`TestAnAuditLooksUpOnlyWhatMayHaveChanged`). On [the deep cluster](the-deep-cluster.md#what-the-third-run-found), a full replica that got pushes and no searches used 0.045 cores at the median, where it had used 0.11 to 0.21.
That compares two runs, with other changes between them. The audit was no longer among the leading functions of any profile.

**A wrong turn:** the first draft copied a push's blobs into one set while publishing it. `TestPublishingIsAShortStepHoweverLargeItsPush` caught that, and the suspects now keep the push's own set.

The search for demotions still looks up every blob, once for each 1,024 locations that are refiled. No profile has shown it.
