# A lost zone stopped all pushes, on nearly empty tables

**Found by** a model that attacked [the fix that caused it](the-leader-forgot-the-room-for-files.md). No release had it.

**How it showed.** With one of two zones down, twenty owners rewrote their files. After about 200 pushes all got 503, with the tables at 6% of `--table-mib 8`.

**Cause.** A process that was down was charged for each push, and nothing paid that back. A lost zone keeps its replicas, so `--rebuild-after` didn't end it.

**Fix.** If each of a process's shards has a twin that is up to date, it counts for no more than those hold.

**Test.** `TestAProcessThatIsDownIsChargedNoMoreThanItsTwinsHold`.

**Cost.** The leader goes through all replicas once a second. It takes a twin's shards to be of one size, so a process with the larger ones can come back past its limit.

**Still open.** A model that attacked this fix showed two faults just before the release. No fix was built for either.

- All copies of a content are on one shard. With copies of two files, a process came back at 163% of its limit, where it had 73% without this fix (`TestAProcessThatIsDownWithTheLargerShardsLimitsPushes`).
- Only the charges are paid back, and not what the process held when it fell silent. So after a full zone's loss, deleting every repository left a new owner with 413 (`TestDeletionsFreeRoomWhileAFullProcessIsDown`).

Reports of each replica's size might end both. Those would need the blur that keeps a refusal from telling the size of another's push.
