# Moving a cluster, and its log

**The problem.** A `spur up` could reach several machines only by a backup and a recovery, which ends every token. The members of etcd could never change, so a cluster that began with one kept a single disk for its log.

## `spur move`

A recovery ends tokens because it can't know that no revocation was lost. The folder of a stopped `spur up` has every member of its etcd, which shows where the log ends. So a move is a backup, that proof, and a recovery that keeps tokens. It has no copying code of its own, and a backup made beforehand shortens the stop.

The order is: copy, retire the old folder, write the seed. With the seed first, a kill would leave two clusters that accept the same tokens, and a revocation in one wouldn't reach the other. With the retirement first, a copy that fails for a damaged object would leave no cluster to repair it.

The retired folder also had to stop vouching for its store. `spur backup --data` would have gone on proving an old state current.

A test kills the command after each change of the new store, about 40 in all, runs it again, and searches with a kept and a revoked token. Moving 600 generated repositories, 28 MB in the store, between two folders took 0.5 s.

## `spur etcd move`

| Option | Verdict |
|---|---|
| Raft's own change of members | It passes through two or four. The rules for rejoining assume three, and the witnesses a fixed count |
| A stop and a recovery | It ends all tokens |
| Copy to a fresh etcd, and seal the old log with an entry | The design that was modelled. The fold, the barrier and the leader would each have to know of it |
| **The same, with the seal as a key of etcd** | Chosen. Every append compares that key, and witnesses carry one bit. The whole move is then one implementation of `Log`, and the catalog only reports errors |

The seal was first to be a suffix of the head. But that takes a compare-and-swap which races the leader's appends, and a key of its own doesn't.

Each guard was removed in turn, to see a test in `store/log` fail:

| Without | Fails |
|---|---|
| An append's check of the seal, or the first append's of the claim | `TestNothingIsAppendedToACopyOrAfterTheSeal` |
| Copying no head | The same, and `TestWritersReadersAndMoversMayRace` |
| Telling the old witnesses before the head is made, a read's asking again, or a restarted witness's reading of the seal | `TestWitnessesKnowOfTheSealBeforeTheLogGoesOn` |
| Telling the new witnesses of the head | `TestTheNewWitnessesCoverWhatTheOldHandedOut` |
| The claim's id | `TestTheHeadIsNeverMadeTwice` |
| Starting a copy again that the old log doesn't continue | `TestACopyThatCannotBeContinuedIsBegunAgain` |
| Comparing the copy's end in each write of it | `TestALateWriteOfTheCopyChangesNothing` |

**What the model didn't have.** A member of etcd checks each second that its head names its last entry. A copy has entries and no head, so in the first run on real processes all three new members called themselves damaged and ended, just after the seal. The unit tests had one member, which skips that check. The check now takes the copy's last entry for the head.

On real processes, a proxy before each member holds the calls of one step while the test kills or cuts off the catalog's leader, both etcds' leaders, or everything. The log goes back and forth between two etcds, once for each of five steps, under the checker.
