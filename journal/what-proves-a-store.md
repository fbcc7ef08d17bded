# What proves a store current, and what proves it whole

## The problem

Five bugs in d26cf91 lay in or beside earlier fixes. Each of those had made one guess about a store a little safer.

| Bug | The guess |
|---|---|
| `spur recover` on a store that the cluster had left said that no write was missing. A push was gone, a revoked token read, and a closed repository was public | An archive that ends with a `closed` object has every write |
| `spur backup` of that store exited with 0 | The same |
| A snapshot that took the store's place during a stop got the `closed` object, and lacked the last pushes | The same |
| A copy that lacked one older bundle became the store, and the whole original was refused. Once the caches were lost, so was the code | A copy that has the newest objects has the older ones |
| A backup that stalled at its last write left a state that was named and couldn't be restored | A mark shows that its objects are there |

The `closed` object was true when it was written, and stayed in place when the cluster went on with a copy. No check at the time of writing can mend that.

## The rule

**Only the cluster proves a store current, and only a full listing proves it whole.**

- A leader that stops still stores its last entries twice, and leaves no sign that it stopped. `spur recover` has no cluster to ask, so it always asks the operator, and ends all tokens.
- A backup is proved by an archive that grows, or by the etcd folder of a stopped `spur up`.
- A store that stamps don't show to be the original is listed before the log names its marker. So is a backup's earlier state before it is named, and the store of `spur recover` and `spur adopt-store`.

## Options

These were weighed by argument. Only the chosen ones were built.

| Question | Option | Verdict |
|---|---|---|
| How is a store that was left told apart? | The new leader writes a note into the old store | It doesn't know where that is, and there may be many copies |
| | Keep `closed`, and believe it only beside a catalog's disk | The disk can be as old as the store |
| | Delete the proof | Chosen. It costs the tokens after a recovery from a clean stop |
| How is a stopped etcd read? | Start it | That writes to the folder, and three members need their ports |
| | Open its database | It is up to 2 seconds behind after a crash, so the Raft log is needed anyway |
| | Read the Raft log | Chosen. etcd syncs each write there before it answers. It also has appends that were refused, which can only withhold a proof |
| What must a copy have? | What a restore would read | That leaves out objects that were given up, and the original may have got one back |
| | Every object that is held and not replaced | Chosen. A whole copy of a damaged store then needs `--accept-loss` once |
| What of a mark that lands after its objects were pruned? | Its run deletes it | The run may die first, and another may have kept that very state as a last good copy |
| | List before naming | Chosen. It costs a download of the catalog and a listing for each earlier state, only while there are any |
| What does `adopt-store` leave in a whole store? | Its note, as before | The note would also excuse whatever the cluster wrote elsewhere afterwards |
| | Nothing | Chosen. The leader lists the store again |

## Wrong guesses

- **That `closed` could go altogether.** The flag on entries has a second job. An empty etcd starts from a recovery's seed unasked, so no write may be answered until the archive has passed the seed. That wait stays, for recoveries alone.
- **That a copy always has the marker.** The marker's name sorts after the archive's objects, so a copy that is cut short can lack just that, and passed for a store that had lost its marker. Listing every such store
  would have stopped a cluster whose own store lost both objects of the marker and one more. The first version had the leader remember the stamp of its last archived object, and took the same loss under no leader for too rare to matter.
  The random damage campaign met it in its first round. Now the log has each archived object's stamp, and any recent one will do. That is one more request a second, made beside another.
- **That the original has every object that is held.** Trees and checkpoints that were replaced stay held for minutes, and no backup has them. So the campaign of recoveries had a whole copy of a restored store refused, for 193 objects that it lacked. Those no longer count.
- **That a backup of an unchanged cluster had nothing to do.** It skipped storing the catalog without looking whether the destination still had it.
- **That a stopped etcd at hand is the cluster's.** `--data` has a default, so the first version took a running cluster for stopped beside any other `spur up` that had gone further. It now compares hashes, and not epochs.
- **That a note of adoption is for one loss.** It stayed for a minute, or for ever in a store that was then not used, and excused every copy of that store. It now names the epoch that was judged, and ends with the next marker.

## What it costs, and gains

After a move, pushes wait for one listing of the store, and the leader keeps 16 bytes for each object meanwhile. Each run of `spur recover` makes one too.
After a stop, writes no longer wait for the store, and a follower that is stopped no longer waits up to 3 seconds for its leader.
