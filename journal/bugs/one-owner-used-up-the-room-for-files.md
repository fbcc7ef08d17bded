# One owner could use up the room for files

**How it showed.** Once one owner had filled `--table-mib`, all pushes of new files were refused. A model found it among the journal's caveats.

**Cause.** The limit was on one sum.

**Fix.** An owner must leave free an eighth of what it holds, as the queues of a switch share its buffer. Processes that are over half full report their large owners. A fixed quota was passed over, since most clusters have one owner.

**Test.** `TestOneOwnerLeavesRoomForTheFilesOfOthers`, `TestOnlyALargeOwnerIsKeptFromTheLastRoom`.

**Cost.** A lone owner loses a ninth of the room. A token for many owners can still take nearly all of it.
