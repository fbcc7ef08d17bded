# A push that was pending at lost manifests was never read again

**How it showed.** A model that tested the manual's caveats found it. None of its 60 files came back, and its readable bundle was then deleted.

**Cause.** Only the manifest lists the pushes that a checkpoint has yet to apply. A shard that began afresh forgot them, and its next checkpoints released their bundles.

**Fix.** The entry that commits a salvage keeps every held bundle with a slice for that shard. At first it did so only if a repository was damaged already, but damage may show only as the shard replays the log. Refills read those. It is a rule of format 6, so it waits for `spur upgrade finish`.
Doing it where repositories are marked would have gone through all recent pushes for each page of them.

**Test.** `TestAPushThatWasPendingAtLostManifestsIsReadAgain`. Its first form passed on fed33ff0 too, since its push was given up, and so kept, before any checkpoint.

**Cost.** Those bundles stay until no repository is damaged.
