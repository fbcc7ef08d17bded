# Content that was split between twins healed nothing

**How it showed.** A tester of operations read it in the code, and a test then showed it. A repository lost two files of one shard, and each twin had one of them in a folder that it had set aside.
The gateway pushed it again four times in 30 s. Each time both replicas gave that push up, after about a second in which they applied nothing. Nothing more was lost.

**Cause.** [A refill](a-returning-replica-healed-nothing.md) goes ahead if each blob is on some replica, and a replica could apply it only if it had them all, or its twin's checkpoint did.

**Fix.** A replica that still lacks some content of a refill after looking in its own folders asks its twins for it, as the last part of staging. A twin lends from its replica and from what it has set aside, about 32 MB in each call.
So a replica no longer has to restore a whole shard for a few files that only its twin has.

The gateway can't carry the content, since a segment keeps neither a binary file's bytes nor those that it replaced in decoding, and a push is checked by its hash.
A stream in place of calls was not built: a lender would hold its memory for large texts while it waited for the borrower, which needs the same memory in its own process, and twins borrow from each other at once.

**Test.** `TestContentThatIsSplitBetweenTwinsOldFoldersHeals`, `TestAPushBorrowsWhatATwinAndItsDonorsHave` and `TestMuchContentIsLentInSeveralResponses`.

**Cost.** A new call between shard processes, and a flag on a push in the log. A twin that is silent, and not yet marked down, holds a refill back for a minute.
