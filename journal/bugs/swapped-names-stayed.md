# Repositories that swapped names kept the wrong ones

**Found by** a model that tested mirroring.

**How it showed.** Two repositories swapped names on Gitea between passes. Each kept the other's, with a warning.

**Cause.** Each rename waited for the other's name to be free.

**Fix.** Renames go in the order that frees names. In a ring, one first takes a name that nothing wants.

**Tests.** `TestRepositoriesMaySwapNames`.

**Cost.** One repository of a ring has a hash in its name for a moment.
