# Code in Git LFS looked absent

**How it showed.** `invoice_total path:schema.sql` was empty and complete, with no hint, where git held only a pointer for that file. Users of other search tools had reported the kind.

**Options.** A second search for pointers after each empty answer needs no stored flag, but adds a fan-out to common searches. A flag in the runs costs one lookup, in the rounds that already look for obstacles.

**Fix.** Runs mark pointers, and `is:lfs` lists them. The hint follows the rule for binary sources: the query chose its files, and one in 20 of them is a pointer with a text file's name. Otherwise every repository with images in LFS would get it.
Searches that choose no files now skip both lookups. `lang:` alone gets this hint too, but only from the 64 or so scans of a round that take a whole census. So a wider cluster may miss a few pointers.

**Still open.** The index knows nothing of submodules, and stores a symbolic link as an empty file. A hint for a path behind either needs a new mark in pushes and runs, or a second search after each empty answer with a `path:`.

**Cost.** As a run of an earlier release is written anew, its files of 125 to 512 bytes are read. That wasn't timed on a full shard. The specification allows 1,024 bytes, which only a pointer with over four extensions needs.

**Tests.** `TestClasses` in `test/api`, and `TestVersion4sPointersToGitLFSAreMarked` on a replica that d26cf91 saved.
