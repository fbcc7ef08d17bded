# Naming a mirror that has only lost a ref ends no doubt

This bug is open.

**Found by** a model that tested the signs of a fork on real processes.

**How it shows.** A URL is absent, and returns without a branch. A running sync refuses that. The hinted `--once --repo` succeeds, but the sync refuses the next commit too. Running the command again then ends it.

**Cause.** A record sees the user's word only in a new commit.

**Attempt.** The record also noted a ref whose deletion it had held back, and ended its doubt once both that ref and the cluster's `doubted` were gone. The bug's test then passed. But a command that comes before the sync has refused anything still ended nothing. And the test that was to show that deleting a ref by hand lets no fork in failed in its setup, so that was never shown. We undid it: it was one more way to end a refusal, for half of a bug that neither leaks nor deletes.

**Test.** `TestNamingAMirrorEndsTheDoubtThoughOnlyARefIsGone` is marked.
