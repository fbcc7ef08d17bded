# A search with `ref:` told whether an owner exists

**How it showed.** A review found it, before any release. `ref:HEAD org:nobody -org:GUESS` asked no shard if the guess was wrong, and every shard if that owner had a private repository. The results were empty either way, but the time, the charge and the count of missing shards could differ.

**Cause.** The catalog compared owners by id to decide whether unlisted default branches may match. All owners that don't exist share the id 0, so two of them looked like one.

**Fix.** It compares their names. `TestUnreadableRefsChangeNoAnswerAndNoCharge` shows it.
