# A bare fork that arrived at the indexed commit got the readers

**Found by** a model that read the manual's caveats.

**How it showed.** A copy with no remote took a bare repository's path. One push saw it unchanged, and its later commits then reached the original's readers.

**Cause.** An exception spared a git host that moves to another disk. Its repositories are just such copies, so nothing in them tells the two apart.

**Fix.** The exception is gone. `spur push --keep-refs FOLDER` says that all its repositories are the same projects, also those that have had commits since.

**Test.** `TestABareCopyIsTheSameOnlyIfTheUserSaysSo`.

**Cost.** That one command after a move or a restore. Until then, a sync calls the shared repositories stale once they change, and a hook logs its refusal.
