# A link that had moved was another source

**Found by** models that tested [two](a-repointed-link-was-forgotten.md) [earlier](a-repointed-link-kept-its-old-files.md) fixes. Both parts were known issues at 5d20ddae.

**How it showed.** After a deploy pointed `app/current` at the next release, readers kept every old file. The repository wasn't even stale if `--repo` had named it, or if `spur up` hadn't seen the link before it moved.

**Cause.** The server knew a source only by its resolved path, and the follower made up for that with a file of its own.

**Fix.** The server [also keeps the typed path's hash](../readers-get-what-origin-lists.md#links). A moved link is then a changed folder: a private repository follows it, and a shared one is stale and loses its old text.

**Tests.** `TestAMovedLinkIsAChangedFolder`, `TestAFileThatALinksNewFolderLacksIsWithdrawn` and `TestALinkToAnotherCloneGivesItNoReaders`.

**Cost.** A repository that an earlier release pushed through a link gets the hash by itself only if it is named after the link, and the link still leads to its folder. Any other needs one push with `--repo`.
