# A last page claimed to be every file

**How it showed.** Found by a model that tested the web page of fed33ff0 in a browser. After more results were loaded with shards paused, or after the reader lost a repository, the heading gave a false number of distinct files.

**Cause.** Any difference between the total and the list was put down to copies.

**Fix.** An incomplete list claims no such number. With the last page the total is counted again at the same snapshot. If it has shrunk, a notice says so, and the totals go.

**Test.** `TestAPartIsNotTakenForTheWhole`, in its two cases of a last page.

**Cost.** The last page waits for one count. A loss that is within an estimate's bounds isn't noticed.
