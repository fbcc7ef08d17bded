# One bad bit in a member's head made it diverge unseen

**Found by** a tester of this round's fixes to the store.

**How it showed.** The member rejoined, and status allowed any host to stop. While another was stopped, writes and searches failed.

**Cause.** Each member evaluates an append's comparison on its own copy. On the bad one it failed from then on, so that member stored no later entry. The first fix for one bad member checked only what is read.

**Fix.** Before it serves, and then each second, a member checks that its head names its last entry, and that it has that whole. At first any whole entry would do, and the last check of the promises got past that with a bad bit in the head's key. If not, it exits, and its next start refills it.

**Tests.** `TestAMemberWhoseHeadHasGoneBadIsRefilled`, and `TestAHeadThatIsBehindTheLastEntryIsDamaged`.

**Cost.** Two local reads a second. Until the check, a leader that asks that member may give up the lead.
