# Content that is split between twins heals nothing

This bug is still open.

**How it showed.** A tester of operations read it in the code, and a test then showed it. A repository lost two files of one shard, and each twin had one of them in a folder that it had set aside.
The gateway pushed it again four times in 30 s. Each time both replicas gave that push up, after about a second in which they applied nothing. Nothing more was lost.

**Cause.** [A refill](bug-a-returning-replica-healed-nothing.md) goes ahead if each blob is on some replica, and a replica can apply it only if it has them all, or its twin's checkpoint does.

**What would fix it.** One twin would have to take content from the other. Neither can checkpoint past the refill, and replicas send each other no texts, so that needs a new call between them. It was not built.
Counting only the replica that has most would end the vain pushes, and heal nothing.

**Test.** `TestContentThatIsSplitBetweenTwinsOldFoldersHeals`, which is expected to fail.

**Cost.** Until someone acts, the repository stays withheld, and each gateway's next try stalls that shard for about a second, in the end every 10 minutes.
