# A renamed plain folder was refused, though it had all of its repository's paths

**Found by** a tester of the clients.

**How it showed.** After `spur repo rename`, `spur up` and `spur push` took a folder for another one if most of its files were images, were ignored by a `.gitignore` above it, or lay in a clone.

**Cause.** The sample of its paths came from a listing that lacked its push's rules. And a path counted only if the server gave its text, which it refuses for a binary or an oversized file.

**Fix.** The sample is listed as the push is, and those two refusals count as a path that the repository has.

**Test.** `TestARenamedFolderIsComparedAsItIsPushed`.

**Cost.** None.
