# A walk said nothing of the files that it had passed while its reader was out

**Found by** a model that checked a record of clients' requests.

**How it showed.** A reader was out of her team for one page of a search. Her walk had 145 of a repository's 200 files, and its last page wasn't partial.

**Cause.** Only exports asked shards what their caller had lost. A search's cursor moved past those hits, and kept no note.

**Fix.** Shards name the lost repositories whose candidates they pass, for pages and exports alike. The cursor carries up to 64. A later page says `access_lost` if one is readable again, or if the list is full.
The cursor's key is now signed too, or its holder could have moved it to find the keys of lost files.
Shards name them only for a signed cursor. Reading for this fix showed that, until an upgrade was finished, an export of a new query at an old snapshot could say whether a lost repository matched. That wasn't run.

| Weighed, and not built | Why not |
|---|---|
| Say so at the loss, as an export does | Every walk of a removed reader would be partial, though it has all that they may read |
| Send the passed files when access returns | They would be out of order |
| End the cursor | It is promised 5 minutes |

**Tests.** `TestAWalkTellsOfWhatItPassedWhileItsReaderWasOut`, the two after it, and `TestACursorVouchesOnlyForAKnownFirstPageAndItsOwnKey`.

**Cost.** Up to 256 bytes in such a cursor. A later page with `repo:` or `ref:` has its scope worked out twice, if anything was published since the first.
Shards go by the index, and look a little past the page, so the reason can be given when no match was really passed.
