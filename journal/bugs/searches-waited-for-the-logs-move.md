# Searches waited for the switch of `spur etcd move`

**Found by** `TestMovingTheLogFromOneMemberToThreeFailsNoRequest`, which twice had 503s for a second on very busy cores. In the run whose logs were kept, that was the second before the switch ended.

**How it showed.** With the making of the new etcd's head held up, searches got 503, `no catalog answered`.

**Cause.** A search asks only the witnesses, which needs no leader and no disk. But one that met the seal first finished the move, with two writes to the new etcd and several reads that need a leader. A search gives the catalog about a second.

**Fix.** While the new etcd's witnesses know of no entry, the sealed head is the answer. The seal, that head and the claim never change, so any member that has them may give them. The claim shows that the new etcd is the right one, and has kept its disk.
Writes still wait for the switch, for up to 15 seconds. So does a catalog that has yet to get the last entry before the seal.

Cores can still be too busy. With five such clusters on one core, searches got 503 long before the move too.

**Test.** `TestSearchesGoOnWhileTheLogsMoveIsHeldUpAfterTheSeal`, and `TestSeenNeedsNoWriteDuringTheSwitchAndTrustsNoOtherEtcd`.

**Cost.** Three more calls for each read of the witnesses, only during the switch.
