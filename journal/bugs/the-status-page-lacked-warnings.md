# The status lacked warnings

**How it showed.** Found by a model that tested the web page of fed33ff0 in a browser. The page's status said nothing of an audit log that couldn't be written, of an outage, or of why a killed sync was in trouble.

**Cause.** The status didn't know of the audit log. The page showed only some of the fields that `spur status` does.

**Fix.** The status has `audit_failing`, which both show. The page also warns of an outage, a lack of room, repairs and indexing again, and says that a silent sync has stopped reporting.

**Test.** `TestAPartIsNotTakenForTheWhole` and `TestTheStatusTellsOfAnUnwritableAuditLog`.

**Cost.** `audit_failing` is only that of the gateway that answers.
