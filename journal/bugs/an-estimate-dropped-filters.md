# An estimate dropped filters for what was on the screen

**How it showed.** Found by a model that tested the web page of fed33ff0 in a browser. With estimated totals, the filters lacked languages and repositories that the results had.

**Cause.** An estimate lists only the groups that its sample met, and the page took that list for all.

**Fix.** Beside an estimate, the commonest values of the loaded results are offered too, as `3+`.

**Test.** `TestAPartIsNotTakenForTheWhole`. A proxy turns an exact count into an estimate.

**Cost.** A filter may list twelve values in place of six.
