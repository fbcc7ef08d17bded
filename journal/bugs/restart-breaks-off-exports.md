# A graceful restart broke off exports

**How it showed.** A model that tested growing a cluster found it. `spur export` failed after about 230 of 400 files.

**Cause.** A stopping gateway cancelled its requests after 5 seconds.

**Fix.** The end of the notice is each export's deadline, so it closes with a cursor.

**Test.** `TestAnExportClosesWithACursorWhenItsGatewayStops`.

A model that attacked this fix broke it with a reader of 50 KB a second, for whom the cursor lay behind megabytes in the sockets' buffers. A gateway with a `--stop-notice` now waits for its exports (`TestAStoppingGatewayWaitsForAnExportsSlowReader`).

**Cost.** A stop can take 2 minutes longer. A reader who needs more than that still fails.
