# A renamed plain folder was refused, though it had all of its repository's paths

**Found by** a tester of the clients.

**How it showed.** After `spur repo rename`, `spur up` and `spur push` took a folder for another one if most of its files were images, were ignored by a `.gitignore` above it, or lay in a clone. While its shards were down, that was so for any changed folder, after 15 s for each path.

**Cause.** The sample of its paths came from a listing that lacked its push's rules. And a path counted only if the server gave its text, which needs a shard, and is refused for a binary or an oversized file.

**Fix.** The sample is listed as the push is, and is looked up in the repository's tree, which comes from the store.

**Test.** `TestARenamedFolderIsComparedAsItIsPushed`. The tests' model of the server no longer serves any file's text.

**Cost.** Up to 16 requests. [A list that is cut](one-name-passes-for-a-wide-folder.md) was a bug of this fix's first version.

**Still open.** A repository that is damaged, or whose first push isn't searchable yet, shows no paths, so a changed folder then needs `--repo`. `TestARenamedFolderThatHasChangedHealsItsRepository` is marked.
Trusting the place alone at such times was built. That test passed, and a refilled folder took a public repository: `TestARefilledFolderTakesNoRepositoryThatShowsNoPaths` failed. It was undone.
No sure rule exists, since a folder that was edited and one that was refilled can end with the same files. A sample of the paths in each commit would let the usual guess be made without the tree. That wasn't built, as it turns refusals into guesses.
