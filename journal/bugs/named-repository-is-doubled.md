# A repository that was named with --repo was doubled

**Found by** a tester of the clients.

**How it showed.** A later `spur push --public=false` without `--repo` made a second one, and left the first public. `spur sync --public` made a public copy of a private one.

**Cause.** Only names that follow from the path were tried.

**Fix.** As for [a rename](renamed-repository-left-behind.md). A folder that is the source of several is refused until `--repo` picks one.

**Tests.** `TestAFolderFindsItsRepositoryUnderAnyName`, `TestARepositoryThatTheUserNamedIsNotPublishedAsANewOne`.

**Cost.** As there.
