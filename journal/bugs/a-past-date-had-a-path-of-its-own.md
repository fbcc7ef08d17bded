# A past date's pages skipped a repository, ended at a rename, and blamed a slow replica on the query

**How it showed.** Three models that tested histories, faults and overload each found these. A gateway that was stopping, or 40 users at once, also got `too_broad`.

**Cause.** Each page ran as an export, with a cursor of its own. It hedged only after a second, and called any unfinished sum too broad.

**Fix.** `rev:at.time` is a page of a search, with its cursor, queue and hedges, and only the adding up is its own. A sum, a trend or a page of events is too broad only if its charged work explains the time. A sum that an oversized patch prevents names the file.

**Test.** `TestPatches/the_cursor_of_a_past_date`, `/a_past_date_of_many_patches`, `TestAPausedReplicaMakesNoPastDateTooBroad`.

**Cost.** Every page still adds up all patches. An oversized patch still prevents a sum, until its path is left out.
