# The hook gave an emptied repository's readers to another

**Found by** a tester of the clients.

**How it showed.** A repository left a mirrored folder, and was emptied. An unrelated one was made at its path, and its hook pushed it to the old readers.

**Cause.** Only sync's record knew which commit the emptied repository had had.

**Fix.** Emptying notes that commit in the source. Every client asks it of what returns, and so also of a remote that was seen with no branch.

**Tests.** `TestTheHookGivesAnEmptiedRepositorysReadersToNoOther`.

**Cost.** One more write when a repository is emptied.
