# A graceful restart broke off exports

**How it showed.** A model that tested growing a cluster found it. `spur export` failed after about 230 of 400 files.

**Cause.** A stopping gateway cancelled its requests after 5 seconds.

**Fix.** The end of the notice is each export's deadline, so it closes with a cursor.

**Test.** `TestAnExportClosesWithACursorWhenItsGatewayStops`.

**Cost.** None.
