# Changing definitions while the last release serves

**The problem.** Definitions are stored in segments and decide rank, and a cursor is a position in that order. So twins of two releases must find the same definitions, until the upgrade is finished and its last cursor has ended.
The last upgrade kept the old definitions only of the text that it indexed *again*. A file that a new replica was the first to index had no such record, and [a cursor could skip or repeat it](bugs/a-cursor-passed-over-a-corrected-file.md).

| Option | Outcome |
|---|---|
| End the cursors that cross an upgrade, with 410 | Tried last time. It leaves the gap wherever a gateway is old, and the manual promises that an upgrade ends no cursor |
| Keep a copy of the old finder | Not built: 4,000 lines, for rules that differ in some twenty places |
| Have each new rule mark what it finds, in one pass | Not built. A rule may also remove a definition or move its end, as a no-break space after a name does, and may read tokens that the old rules skipped |
| Switch the finder at the finish, and index again then | Not built. Old cursors need the old definitions after the finish too, and twins would index again at different times |
| **One finder with a switch, and both readings in each doc** | Chosen |

Each new rule stands behind `hasNewRules`. A doc stores the definitions of both editions, and marks those that only one finds. The marks depend on the text alone, and no longer on what a replica once held.
A view and a cursor carry the cluster's format at the first page, which chooses the edition. `uses:` and qualified names read text at search time, so they take the edition too; last time they didn't.
A later change of matching or rank needs only a test of the same edition.

`hasNewRules` notes that it was asked. If it wasn't, both editions ran the same code, and the text isn't read again.

## What we checked

The previous edition was compared with a copy of 5d20ddae's finder, on definitions and on the uses of one name in each file. They differed in none of the 20,081 files below. Times are of one run on a busy machine.

| Language | Files | Read twice | Definitions before | Added | Dropped | Finding, before and after |
|---|---|---|---|---|---|---|
| Go | 6,000 | 447 | 215,232 | 1,366 | 0 | 0.19 s, 0.20 s |
| C, C++ | 6,000 | 229 | 479,914 | 1,544 | 0 | 0.41 s, 0.48 s |
| Python | 6,000 | 164 | 182,417 | 383 | 0 | 0.50 s, 0.60 s |
| JavaScript, TypeScript | 2,048 | 1,260 | 23,173 | 2,393 | 0 | 0.14 s, 0.29 s |

Finding definitions is [about 2% of indexing](definitions.md), so the second pass costs at most as much again.

On real processes, `TestACursorKeepsItsOrderWhileAnUpgradeAddsDefinitions` turns the pages of one search while three machines go from 5d20ddae to this release, and after the finish.

## What went

The rules of format 5 for reading names from a query (`rank.Rules`), the comparison with a doc's earlier copy, and the queries that asked a segment of version 4 for only the grams that it has.
A replica with version 4 now answers once it has been indexed again. A cursor from before format 6 gets 410, since it would have to outlast two upgrades.

**A limit.** Both readings share a doc's 262,144 definitions. The old ones are kept first, so such a file may be reported as crowded a little earlier.
