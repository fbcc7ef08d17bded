# An empty answer had no hint of a submodule or a link

**Found by** a model that tried the manual's caveats.

**How it showed.** `invoice_total repo:acme/api path:libs/pay/schema.sql` was empty and complete where `libs/pay` is a submodule.

**Cause.** The index has no mark for what a push leaves out.

**Fix.** If an empty query names a repository and a folder, a second search looks for that in `.gitmodules`, and for a file in its place. A mark in pushes would have left out all that is indexed already. Queries with no `repo:`, or with a regex for the path, get no hint.

**Tests.** `TestAnEmptyAnswerTellsOfFoldersThatAreNotSearched`.

**Cost.** One more search of that repository after such an answer, or two for a hidden folder. It wasn't timed.
