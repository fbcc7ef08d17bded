# gh's pages mixed two commits

**Found by** a model that read the manual's limits.

**How it showed.** A push between two pages gave items of both commits, and skipped 12 files that both had.

**Cause.** `gh` takes only the number from the `Link` header, so each page searched anew and skipped so many items.

**Fix.** A gateway remembers the snapshot of a caller's first page. That alone fails behind a load balancer, and for two runs at once. So the number that `gh` is given carries a 21-bit hash of the items so far, with their commits, and whoever answers compares it. The snapshot itself doesn't fit: `gh` reads the number into an `int`, which has 32 bits in some builds, and ends in silence if that fails.

A model that tested this found that a second run could get the first's snapshot from another gateway, five minutes old. So a checked number tries the newest snapshot first, and the other is kept for 30 s (`TestGhsSecondRunGetsNothingOfTheFirstsSnapshot`).

Still open: a program that counts pages by itself sends nothing that ties them together. Refusing a page that no gateway remembers would end jumps to a page, and all paging behind a balancer. Keeping the snapshots at the catalog's leader would end the case of two gateways, but not that of two runs, and wasn't tried.

**Test.** `TestGitHubsPagesByNumberKeepToOneCommit` and `TestGhsNextPageAtAnotherGatewayFollowsItsLastOrFails`. `TestAPlainNumberAtAnotherGatewayMixesNoCommits` is marked as expected to fail.

**Cost.** Up to 8 MiB in each gateway. `gh` can fail with 410 where it used to go on. One change in two million passes the hash.
