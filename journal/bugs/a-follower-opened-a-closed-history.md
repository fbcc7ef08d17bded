# A follower opened a history that the admin had closed

**How it showed.** A model that tested histories and watches turned a public history off because of a secret. `spur up` opened it again once its origin answered, and `spur sync` once its cache was lost or its server was spelled another way. After a restore, `--history=off` was never applied again.

**Cause.** Only the follower remembered that it had applied its flag.

**Fix.** The repository's row has the last flag that a follower applied, and the last setting that anyone else chose. A follower applies each new value once, and never goes wider than that choice. The hook and `spur sync --once` count as followers.

**Test.** `TestNoFollowerOpensAHistoryThatTheAdminHasClosed`, `TestAStandingFlagGoesByWhatTheServerRemembers`.

**Cost.** A follower's flag no longer widens what `spur push --history` or `spur repo set` has given, and says so. Each repository gets one more write of its settings. A choice from before the upgrade is known only from a sync's own record.
