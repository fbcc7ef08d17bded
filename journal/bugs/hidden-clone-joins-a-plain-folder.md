# A clone in a hidden folder was indexed as part of the plain folder above

**Found by** reading the search for repositories, while fixing [the divided folder](divided-folder-is-pushed-whole-again.md). 688d9fc did the same.

**How it showed.** A plain folder's only clone lay in `.deps/x`. Its work tree, with its untracked files, went to the folder's readers. With one more clone in sight, it was left out.
A tester of the clients found the same of any clone that was moved into a followed folder between the search and the listing: it was public until the next look.

**Cause.** The search for repositories passes over hidden folders, and the folder's listing skipped repositories only if that search had found one.

**Fix.** The listing always skips them, unless `--repo` asks for all of the folder's files. The notice names one.

**Tests.** `TestACloneInAHiddenFolderIsNoPartOfAPlainFolder`, `TestACloneThatArrivesAfterTheSearchIsNoPartOfTheFolder`.

**Cost.** Those files leave the index at the next push, which is an upgrade step. A plain folder's hidden folders are read once more for the notice.

**Missed at first.** A tester of the fixes to pushing found that the notice passed over a linked work tree, as it does inside another work tree. It now names one in a plain folder's hidden folder: `TestALinkedWorkTreeInAHiddenFolderIsNamed`.
