# Back showed results after access had gone

**How it showed.** Found by the review of 688d9fc. A reader was removed from a repository, went Back, and saw its lines again.

**Cause.** The page kept its last five views, and checked only the session before it showed one.

**Fix.** No view is kept. Back searches again, at the view's snapshot while that lasts, and restores the place as a reload does. Checking each repository of a kept view would have left out its totals.

**Test.** `TestPage`: Back shows nothing once access ends.

**Cost.** Back costs a search for each page that was loaded.
