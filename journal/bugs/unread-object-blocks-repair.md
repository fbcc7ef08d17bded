# An object that the store failed to give blocked its own repair

**How it showed.** The store answered 500 for one object whose data had a good copy. That failed `spur recover` and a restore, gave even a full push 503, and kept a wiped replica from being rebuilt beside its twin. Found by the review of 688d9fc.

**Cause.** Readers knew two results, damage and an outage, and took every other error for the outage.

**Fix.** A read has three results: good, damaged, and unread. After either failure a reader uses another checked copy, or asks for one, once it has seen the store give something else. Unread never counts as damage, so nothing is given up by it: a recovery or a restore fails if no other object has the data.

**Test.** `unread_test.go` in `test/repair`, `TestARecoveryPassesAnUnreadObjectOnlyIfOthersHoldItsWrites` and `TestAnObjectThatCannotBeReadIsReportedByABackupAndNeverGivenUpByARestore`.

**Cost.** One small read after each such failure. A replica whose feeders have failed eight times reads the store itself.
