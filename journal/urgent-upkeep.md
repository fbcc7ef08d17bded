# Upkeep that becomes urgent

The aim is a force-push of 2 million files that is searchable in 60 s, with 20 segments, on cores that are 75% busy. Shares alone missed it, and [keeping its segments apart](#keeping-a-huge-push-apart) met the time.

## The problem

All waiting work was owed a fifth of a core, and merges had 6 parts in 127 of that. Segments piled up, which made searches dearer, which starved merges further.

The trials are a quarter of that size at the same density: 500,000 files, four shards on two cores, 200 searches and 30 pushes a second. Each is one run on a shared machine.
With 50 pushes a second, d26cf91 hadn't made the force-push searchable after 340 s, and most searches failed by then.

## The roofline

Importing that corpus took each core 42 to 55 s with nothing else to do. With a quarter of each core free, the force-push then needs up to three minutes under any scheduler.
During it, searches took 42 to 47% of a core, and applying entries up to 11%. So 60 s needs cheaper indexing or cheaper searches.

## What was tried

None of these had made it searchable after 130 s. Files are those of two replicas, and include any that only the last save still holds.

| | Segment files | Searches failed, of about 31,000 |
|---|---|---|
| Fixed shares, with back-pressure | 254 | 216 |
| Shares rise with the segments and with a push's age, and small pushes merge nothing beside a large one | Several hundred | Up to 160 in 5 s |
| The same, but small pushes still merge small segments, and short merges pass long ones | 114; 163 | Not summed; 622 |
| **The same, with lower weights** | 58 | 108 |

The second row showed a fault that was there before. A short job passed a long one only while that had had a quarter of the time on the wall. On a busy core no job gets so much, so a merge of milliseconds waited for one of 60 MB.
Each save then wrote every waiting segment to a file of its own. A job's part is now counted in its lane's time.

The second and third rows had weights of 128, 48 and 96 for small pushes, large ones and merges, against 64 for long searches. That left those less than they had, and more of them failed.
So the weights are now 64, 24 and 48, which on a full core leave long searches what they had. The machine was far busier in the first row's run, and in the one with 622, than in the last. So the size of the gain isn't known.

## Keeping a huge push apart

Searches got dearer while the force-push was only staged. Each slice made a segment, and those were merged with small pushes' text, so every one had a few visible docs and cost each search a look at its lists.
Their merges waited in `Maintain` behind the searches that they had slowed: a replica had 38 to 66 files.

Now a search gets only the segments in which some doc has a location. `Maintain` leaves a huge push's alone, and the push merges them itself, eight at a time and in its own lane. So it can't outrun its merges.
Its events also wait until they are 32,768, since each small run's paths had been indexed again at every merge.

`test/floods/run … force-push` on eight cores of an idle machine, in three runs of 54700d81:

| Searchable after | Others' pushes searchable, p99 | Searches refused or cut short, of about 13,000 |
|---|---|---|
| 37, 33 and 38 s | 5.2, 3.9 and 5.0 s | 537, 513 and 539 |

I didn't run 1b70382 beside them, and the count of segments wasn't kept. On three cores of a busy machine, at the same density and with no core to spare, it took 115 s.

Those failures came at the publication. Searches stay at the epoch before it until every replica has applied it, and each had to put back 125,000 ended files on each shard that had.
So a shard now keeps the version from before a large step for 10 s, and answers them from that. A test counts the work; the flood wasn't timed on idle cores again.

## Segment files

At a quarter of the size, 9 of a replica's 25 files were held only by its last save, which had written one for each of the last pushes. Those are now joined first, which left 20. Each is one run.
At full size on six cores a replica still had 38, so that goal is missed. The count includes the force-push's own segments, which searches skip. Three runs on eight cores beside other floods were cut off after 165 s, before they had ended.

## Next

- Publishing takes about 0.55 s of a core for 125,000 rewritten files, and other pushes wait for it. It walks the new runs once for each segment.
- A turn is charged by the wall's clock, so on a shared core it gets less than it is owed.
