# A clone with a long path was published once it lost its `.git`

**Found by** a tester of the clients.

**How it showed.** A private clone in a hidden folder had been pushed by its path, which had 15 Chinese characters. It lost its `.git`, and the next push of the public folder above took its files.

**Cause.** A place keeps 136 bytes of the escaped path, and then ends in a hash. The search for former clones took places for whole paths. So did the inference of [an earlier release's division](upgrade-divides-a-whole-folder.md), and the reading of [a note of clones](deleted-clone-is-published.md).

**Fix.** A cut place is compared by what it keeps. A hidden folder in which it may lie is searched, and each folder's own place is looked up. A note's paths are joined to the folder that is being searched, and not to its place.

**Tests.** `TestAFormerCloneIsKnownHoweverLongItsPath`, `TestADivisionByAnEarlierReleaseShowsHoweverLongThePaths`.

**Cost.** Those hidden folders are read once more in each look, which wasn't timed. For an earlier release's folder whose own path is cut, any git repository whose path begins with the same 127 bytes counts as from under it.
