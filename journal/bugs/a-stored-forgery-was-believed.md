# A sync believed a forged origin that came with a real commit

**Found by** the model that [stopped new forgeries](push-token-forges-an-origin.md).

**How it showed.** A push token of fed33ff0 gave `acme/site` the origin of `hr/pay`, and one of its commit ids. After the upgrade, the sync filled `acme/site` from `hr/pay`.
By reading, a forged id could also get another repository's copied readers, since grants looked records up by id alone.

**Cause.** Shared history and the host's time of creation passed for proof. A token can claim both.

**Fix.** Both are gone. `isVouchedFor` takes only what no token can write: the repository's name, the sync's record of a push, a rename in the former names, the host's redirect, or the catalog's new `source_confirmed`.
The catalog sets that when the admin's push creates a repository or takes it over. Pushes and renames ask `isVouchedFor`, and a grant needs that flag or a record of the same name.

The earlier attempt held that a forgery is stored just as a repository whose sync has lost its records. That overlooked the former names, which only the admin makes.
Two ways could have turned a forgery into a record: a pass with nothing new, and the record that is made for a repository which has left. Neither counts. A first try told the second by its lack of an ancestor, and so withheld the readers of a repository that was first seen empty.
A forgery that an earlier release's sync has already filled is in that sync's records, so the changelog asks for a check.

**Tests.** `TestAStoredForgeryThatNamesACommitOfItsVictimGetsNoFiles`, `TestAForgeryGainsNothingByWaiting`, `TestAStoredForgeryOfAnIDGetsNoFiles`, `TestAStoredForgeryGetsNoCopiedReaders` and `TestOnlyTheAdminsPushConfirmsASource`.

**Cost.** One flag in the catalog, from format 6 on. A repository that a hook or an earlier `--repo` gave another name needs `--repo` once, if a sync with no record of it has a new commit to push.
