# Ignored files were indexed beside a repository, or through a link

**Found by** the review of 688d9fc.

**How it showed.** A work tree ignored `secrets/`. A push of a subfolder that also held a submodule indexed it, and so did a push through a link.

**Cause.** The rules above were dropped whenever they ignored the folder being listed, which was meant only for the folder that the user named. And the work tree was looked for above the link.

**Fix.** Only the named folder is exempt. Its path is resolved first.

**Tests.** `TestRulesAboveCountBesideARepositoryAndThroughALink`.

**Cost.** None.
