# Back said that a searchable push wasn't searchable yet

**How it showed.** After a push, Back returned to the earlier results with "Recent pushes aren't searchable yet", and no way on but a reload.

**Cause.** `lag` is about the answer's snapshot, and Back asks for an earlier one on purpose. The page, the command line and the MCP server all took it to be about the index.

**Fix.** The catalog already finds those pushes among the published ones, so it marks them as `newer`. The page says "Newer results exist", with a button, and the others say to search again without the cursor. The page can't decide that alone from having asked for a snapshot, since a push may really be pending too.

**Test.** `TestPage`: Back offers newer results, in a browser. `TestLagTellsWhichPushesANewerSnapshotHas`.

**Cost.** Two fields. As with all lag, nothing is said of a push until it is 10 seconds old.
