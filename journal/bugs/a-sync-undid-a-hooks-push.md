# A sync undid a hook's push, and a purged secret came back

**How it showed.** A model that tested syncs and clones gave a git host both the hook and `spur sync`. Its repository had been cloned from a server that still answered. Each pass put back that server's commit, and deleted a new tag.

**Cause.** The sync took the old server's listing for the truth, and the catalog didn't know that a hook had vouched for the commit.

**Fix.** [The hook's word is stored with the commit](../evidence-for-readers.md), and only the source that vouched can withdraw it.

**Cost.** None.

**Tests.** `TestASyncLeavesWhatAHookHasPushed`.
