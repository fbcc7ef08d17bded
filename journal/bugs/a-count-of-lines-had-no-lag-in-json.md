# A count of lines had no lag in its JSON

**Who found it.** A model that tested the clients, as a lead.

**How it showed.** `spur count --lines --json` told of lagging and stale repositories only on standard error.

**Cause.** Its answer is built from an export, and left both fields out. **Fix.** It has them.

**Test.** `test/cli/migration_test.go` checks `lag`. **Cost.** None.
