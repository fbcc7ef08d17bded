# Old branches and tags were published with a new history

**How it showed.** A private repository had refs. Its owner removed `.git`, made a first commit, and ran `spur push --repo NAME --public` with no globs. The old refs stayed, and turned public. No release had this.

**Who found it.** An independent check of the promises, soon after refs could be pushed.

**Cause.** Refs were deleted for an unrelated history only if the push was a guess, and `--repo` makes it none. Nothing looked at unselected refs before a repository opened.

**Fix.** A named push of an unrelated history or a plain folder deletes all refs first, unless the clone is shallow. And `--public` refuses to open a repository while it has any ref that the source lacks at that commit, which also covers a history that was cleaned but kept its root.

**Test.** `TestARefFromBeforeACleanUpIsNotPublished`, and one of a fresh history beside it, in `internal/sync/gitpush`.

**Cost.** One `git merge-base` for a named push of a new commit, and one request when a push opens a repository.
