# Upkeep that becomes urgent

**The aim is missed:** a force-push of 2 million files searchable in 60 s, with 20 segments, on cores that are 75% busy.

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

## Next

- Measure it on idle cores: `test/floods/run … force-push`.
- Searches got dearer while the force-push was only staged, though they can't see it. Finding why may gain more than any share.
- A turn is charged by the wall's clock, so on a shared core it gets less than it is owed.
