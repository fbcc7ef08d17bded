# A path that changed hands and back leaked

**Found by** a model that tried the manual's caveats, with a mock that timed the moves.

**How it showed.** Another private project had a path only while git fetched it. The first project's reader found its code.

**Cause.** The same id before and after the fetch passed for proof.

**Fix.** Once the host has answered, git lists the path again. It must still have each commit that is to be pushed, and lack each ref that is to be deleted. Asking for shared history would have refused rewritten histories, and passed a fork.

Four moves, timed around both of git's requests, would still pass. Whoever can make those can read one repository and push to the other.

**Tests.** `TestAPathThatChangesHandsAndBackGivesItsReadersNothing`.

**Cost.** One `ls-remote` for each change in an organisation, and one API request for a change that only deletes refs.
