# A push token kept a purged history searchable

**How it showed.** A model that read the journal's and the manual's limits had a push token call a force-push a fast-forward, and hang the clean commit under the purged one. An honest push then found the history up to date.

**Cause.** Parents are the sender's word, and later pushers compared only the last commit.

**Fix.** The server keeps a hash of the mainline. Each push from a whole clone compares it with git's, and replaces the history if they differ. Followers look again whenever the hash changes.

**Test.** `TestAnHonestPushReplacesAHistoryWhoseChainIsNotGits`.

**Cost.** A walk of the mainline for each `spur push`. The lie holds until a whole clone pushes.
