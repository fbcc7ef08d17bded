# A slash alone did not qualify a name

**How it showed.** Found by the review of 688d9fc. `symbol:shop/Total` found nothing, though `symbol:shop.Total` did.

**Cause.** The quick test for a separator left out the slash.

**Fix.** It is in that test.

**Test.** The table of qualified names in `query/parse_test.go`.

**Cost.** None.
