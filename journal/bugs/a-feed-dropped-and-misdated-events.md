# A feed dropped events, and dated them by their commits

**How it showed.** A model that tested histories and watches saw two of four events in a feed. Another, which checked Spur's assumptions about feed readers, found that a late push got an entry older than the last, which some readers skip. MCP called a part of the events complete.

**Cause.** Lines counted toward the page's size, though a feed shows none. No time of arrival was kept.

**Fix.** A feed keeps no lines. An entry has the time at which it became searchable, and no two have the same. MCP says "Newest events" or "Next events".

**Test.** `TestPatches/a_feed_has_all,_by_arrival`.

**Cost.** A feed with events takes one more call to the catalog.
