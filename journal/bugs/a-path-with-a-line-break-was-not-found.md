# A path with a line break wasn't found

**Who found it.** A model that tested a shard's engine, as a lead.

**How it showed.** `path:"one⏎two"` was empty, with no hint, though a regex found that path.

**Cause.** Every literal was matched against one line at a time. **Fix.** One of `path:` that holds a line break is matched against the whole path.

**Test.** `TestAQuotedPathMayHoldALineBreak`. **Cost.** None. Shards of the earlier release still miss it.
