# A cursor passed over a file whose definitions the upgrade corrected

**Found by** a model that tested [that correction](stored-definitions-were-wrong.md).

**How it showed.** A walk began on fed33ff0 and went on after the upgrade. It skipped the files in which only the new lexer finds the definition, and repeated those in which only the old one did. No page said so.

**Cause.** A cursor holds a rank, and indexing again changed those files' ranks. The two releases differed on 22 of 14,459 real files.

**Fix.** Indexing a doc of version 4 again keeps its old definitions too, and marks each that was added or dropped. A search that began before `spur upgrade finish` counts the old ones, and any other the new.

A model that tested it found that a later copy in another language lost the marks at the next merge. They are carried over now (`TestACopyInAnotherLanguageKeepsWhatVersion4Read`), unless the later copy's segment has grown larger than the first's.

**Test.** `TestAFileThatVersion4MisreadKeepsItsRankForThatReleasesCursors`. On `spur up`, two walks across the upgrade each gave all of 30 files once, of which 20 had been misread. Without the fix they gave 25 and 23.

**Cost.** Indexing again reads each text twice. The corrections wait for the finish, which `spur up` does by itself.

**What remains.** A file that a new replica is the first to index has no such record. That is one pushed before the finish, also in a second language, or one that is healed while such a cursor lasts.
Its twin may have had it from the old release, and a cursor that passes between them can skip or repeat it. `TestAMisreadFileRanksAsItDidUntilTheUpgradeIsFinished` stays marked, and this fix doesn't pass it.

The next upgrade [stores both readings of every file](../editions.md), and passes that test.

**An attempt to end such cursors.** An error is better than a silent gap. So we had a gateway answer 410 to each cursor from before the finish whose query ranks by definitions.
The cluster had one gateway and one shard process of each release. We pushed 20 files that define `last`, of which fed33ff0 misreads ten, and stopped a process between the pages of a walk.

| A walk | Files given | With the attempt, on the new gateway | On the old one |
|---|---|---|---|
| `last`, from the old replica to the new | 10 of 20 | 410 | 10 |
| `last`, from the new replica to the old | 25 | 410 | 25 |
| A name that neither misreads, either way | 10 of 10 | 410 | 10 |

It left the gap wherever a gateway was old. It also ended the cursor of every search for a name, for as long as an upgrade is unfinished, and searching again gave another that ended. `TestFinishingARollingUpgradeFailsNoRequest` failed. We undid it.
No check of later pages can be whole: in the second row, no new code need see that page.

| Option, not built | Why not |
|---|---|
| End just the cursors that meet such a file | Only the old lexer can tell which files those are |
| Keep the old lexer, and run both on each push until the finish | It would work. It keeps some 4,000 lines with known faults, for one file in 700 of those pushed during one upgrade |
