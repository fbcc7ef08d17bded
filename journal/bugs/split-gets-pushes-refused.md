# A split got pushes refused once the tables were over half full

**How it showed.** A model that tested growing a cluster found it. At 66% full, every push of a new file got 413 until the parents retired.

**Cause.** A process counted the tables of a parent and of its halves, and all small splits began at once.

**Fix.** Only the shards that serve take room from pushes. The leader begins another split on a process only if its room holds the second copies. One split always goes on, or a full cluster could never grow.

**Test.** `TestASplitRefusesNoPushThatWouldFitWithoutIt`.

**Cost.** A nearly full process splits one shard at a time, and its tables pass their limit by up to that shard's. Pushes may also use the room that open splits were begun with.
