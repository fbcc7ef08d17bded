# Types for shards that will split

## The problem

Shards are to be halved while the cluster serves. Shard i of a cluster that began with B becomes B+2i and B+2i+1, and i is retired. Eleven packages
read the count of shards, and assumed that numbers run from 0, and that two numbers share no blob. Each would have gone wrong in silence.

## What was chosen

- A cluster is asked for shards by purpose: `Serving`, `Slicing` or `Live`. They are equal today and differ during a split. Choosing among them was most of the work, and is now done at each use.
- Values by shard live in a `Table`, which is a slice with an offset. A map would do, but the router reads it for each shard of each search.
- A stored set of shards can only say which of today's shards it overlaps. So a split rewrites no repository's row. With no split, that check is two comparisons.

A push's shards stay a plain bitmap in feeders and replicas, where they name the slices of a bundle. A half [asks for its ancestor's slice](splitting-shards.md) there.

## What it cost

`BenchmarkSteady` ran with 20,000 repositories and 50 pushes a second, beside d26cf91 on a busy machine. It includes the other changes to the fold that came with format 5.
In eight pairs of runs, applying an entry took from 1% less to 8% more than the 2.3 to 2.7 ms before, and 4% more at the median.

In the profile, the leader's decisions went from 4.1 s to 4.4 s. They judged each process's silence once for each of its replicas.
Doing that once for each process made them 1.2 s less than at d26cf91, which is more than the fold lost.
