# A fork that arrived at the indexed commits got the readers

**Found by** the model that made [the first fix for an absent URL](a-fork-took-an-absent-url.md).

**How it showed.** A pass found a mirrored URL absent. A private fork took it, with no commit of its own yet. That ended the doubt, and its next commit reached the original's readers.

**Cause.** An unchanged return passed for the end of an outage.

**Fix.** A pass that finds a URL absent asks for others of that host: up to three of each owner, since a tester showed that three in all could be of one removed owner. If all are denied, the host is down, and an unchanged return still ends the doubt. Otherwise it lasts until the user has named the repository.

**What no fix can tell.** A fork that takes the URL between two passes, or while its whole host is down, may leave no sign. See [leaks that remain](../leaks-that-remain.md#a-fork-that-takes-a-url-unseen).

**Tests.** `TestAForkThatFirstArrivesAtTheIndexedCommitsGetsNoReaders` and `TestAURLThatAloneWasAbsentNeedsTheUsersWordOnce`. The test of an outage now lists two URLs: with one, it had the fork's very inputs.

**Cost.** In the first pass of a spell of 404s, a URL costs up to 100 more requests. A sync's only URL on a host needs `--repo` after one, if it has readers.
