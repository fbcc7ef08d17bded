# Deleted content outlived an audit

**How it showed.** Found by the review of 688d9fc. A deleted repository's file was still in a segment after 30 simulated weeks, with no sweep due.

**Cause.** A merge that had copied it ended during the audit, which then noted the dead bytes on a segment that was gone.

**Fix.** The audit runs again in that case.

**Test.** `TestDeletedContentGoesThoughItsSegmentIsMergedDuringTheAudit`.

**Cost.** A rare second audit.
