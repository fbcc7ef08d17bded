# An absence lost the admin's settings

**Found by** a tester of the clients.

**How it showed.** A URL left its list and came back. The admin's `--public` and `--web-url` were gone.

**Cause.** Neither counted as a setting that a return wouldn't restore, so the repository was deleted.

**Fix.** Both count, and it is emptied.

**Tests.** `TestTheAdminsSettingsOutlastAnAbsence`.

**Cost.** None.
