# A take-over that had landed was audited as a failure

**Found by** a model that attacked the audit log's fixes.

**How it showed.** Its client left during `wait=true`. The line said only 503, and while the log failed, the gateway's own didn't name the change.

**Cause.** The gateway took a push for a change only if its wait succeeded too.

**Fix.** It is told when the push lands, and such a line has `landed`.

**Test.** `TestATakeOverWhoseClientLeavesIsAuditedAsLanded`.

**Cost.** A field of the audit log.
