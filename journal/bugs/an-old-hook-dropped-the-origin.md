# An old hook's write dropped a repository's origin

**Found by** a model that read the code for upgrades.

**How it showed.** It was only read, and then shown on the catalog alone. A hook of d26cf91 with the admin token writes its place and branch as one text. That replaced a sync's notes, such as that another repository has the path.

**Cause.** The hook is shown only the place, and its text passed for a new source.

**Fix.** The leader refuses the old spelling of the same place if the repository has a sync's notes, or refs. Merging the two would have kept code for old programs alone.

**Tests.** `TestAnOldHookDropsNoOrigin`.

**Cost.** Such a hook must be upgraded. Its sync goes on meanwhile.
