# An empty answer had no hint of a submodule or a link

**Found by** a model that tried the manual's caveats.

**How it showed.** `invoice_total repo:acme/api path:libs/pay/schema.sql` was empty and complete where `libs/pay` is a submodule.

**Cause.** The index has no mark for what a push leaves out.

**Fix.** If an empty query names a folder, a second search of the same repositories looks for that in `.gitmodules`, and for a file in its place. A mark in pushes would have left out all that is indexed already. The first fix needed a `repo:`. Now the hint names the repository that it found. A regex for the path gets no hint, and for a hidden folder only the best-ranked repository in scope is looked at.

**Tests.** `TestAnEmptyAnswerTellsOfFoldersThatAreNotSearched`.

**Cost.** One more search after such an answer, or two for a hidden folder. It wasn't timed.

**A fault of that fix,** which a benchmark showed before any release had it: every empty answer with `path:src/` searched all paths for a submodule or a link called `src`. That tripled the p99 of searches, and would blame any stranger's submodule.
Without `repo:`, there is now no such hint if a file in scope has the path.
That check at first asked for a hint of its own, again and again until the time ran out. `TestTheSearchesForAHintGetNoHintsOfTheirOwn` counts the searches.
