# In a host's folder, a fork's readers got the parent's code

**How it showed.** A model that compared Spur with a real Gitea ran `spur sync` on its folder of repositories. A fork's readers found the private parent's new commits.

**Cause.** A fork has its parent as `origin`, so it counted as a clone, whose readers got what the origin listed.

**Fix.** [They get only what the fork has itself](../evidence-for-readers.md).

**Cost.** A fork's own commits wait for a hook, or for trust.

**Tests.** `TestASharedCloneInAFolderShowsWhatItsOriginHasToo`.
