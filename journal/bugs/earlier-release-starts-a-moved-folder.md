# An earlier release started a folder that had moved

**How it showed.** A model that tested moves found it. d26cf91 ran the old cluster beside the moved one, with the same tokens.

**Cause.** Only a file marked the folder, and that release doesn't know it.

**Fix.** The move also gives `up.json` a format that no earlier release takes.

**Test.** The test of a move checks that file.

**Cost.** fed33ff0 can't finish a move that this release has begun.
