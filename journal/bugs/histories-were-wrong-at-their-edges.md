# Sums, patches, pages and lag of histories were wrong at their edges

**How it showed.** Models that tested histories and read the journal found five faults. A sum kept a removed line if its patches had different attributes. A file that shrank below 100 MiB got a patch that added all of it. A cursor gave a shared patch twice if one of its histories was withheld between pages. A new commit hid the lag at a snapshot. And `select:` did nothing without a pattern.

**Cause.** Attributes were stored for each patch. An oversized file counted as empty. A withheld history stopped ranking results. The later of two times was taken. Signs were tested only where a pattern looked at lines.

**Fix.** Patches have no attributes. That patch is oversized. A history that was withheld since the first page goes on ranking, as a damaged repository does. Lag takes the earlier time. `select:` alone asks for any line with its sign. Hints name the files that a history passes over, and that classes go by the path.

**Test.** `TestPatches/the_cursor_of_a_past_date`, `/a_cursor_beside_a_rewrite`, `/lines,_signs_and_numbers`, `TestPatchesOfEveryKindOfFile`, `TestANewCommitHidesNoLagOfAHistoryAtASnapshot`.

**Cost.** Attributes that an earlier release stored with a patch stay until the history is sent again.
