# At a large Gitea, a deleted tag stayed searchable

**How it showed.** A model that compared Spur with a real Gitea deleted a tag on its page. With over 200 repositories the tag stayed, and nothing said `stale`.

**Cause.** A listing that shows no push counts as a check. Gitea's doesn't change when a ref is made, renamed or deleted on its pages.

**Fix.** With `--branch` or `--tag`, a Gitea's listing counts as no check.

**Cost.** Such a sync polls every repository in each pass.

**Tests.** `TestAGiteasListingVouchesForNoRef`.
