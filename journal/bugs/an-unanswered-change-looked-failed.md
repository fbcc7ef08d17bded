# A change with no known outcome was audited as a failure

**Found by** a model that attacked [the fix for take-overs](a-landed-take-over-looked-failed.md).

**How it showed.** A client timed out while it made a repository public. The change landed, but its line said only 503. While the audit log failed, the gateway's own didn't name the repository.

**Cause.** The gateway counted a change only once the catalog had answered.

**Fix.** A write that fails with a 5xx has `may_have_landed`, and the gateway's log names it too. To wait for the outcome would not have helped, since a stalled log gives none.

**Test.** `TestAChangeWithNoKnownOutcomeIsAuditedAsOneThatMayHaveLanded`.

**Cost.** A field of the audit log, which some writes have though they never reached a catalog.
