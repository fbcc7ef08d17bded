# The slice log filled a disk for good

**How it showed.** A model that attacked [that fix](crash-with-the-store-loses-indexed-pushes.md) pushed 100 forks, whose index takes 3.5 MB, to a shard with 40 MiB. The disk filled, and stayed full after every repository was deleted.

**Cause.** The log keeps each fork's copy, and had no bound. Only a save trimmed it, and that needed room.

**Fix.** It takes at most a quarter as much as is free. A save that finds the disk full drops it.

**Test.** `TestForksThatWouldFitDoNotFillAShardsDisk`.

**Cost.** On a disk that is so short, an indexed push has only the store's copy until the next save. Each such slice counts as a failed save.
