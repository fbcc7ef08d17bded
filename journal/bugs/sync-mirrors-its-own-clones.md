# Sync mirrored its own clones

**Found by** a tester of the clients.

**How it showed.** By reading: with `--data` inside a mirrored folder, each clone became a repository, which `--public` would open.

**Cause.** A clone is a bare repository like any other.

**Fix.** A folder's listing leaves them out.

**Tests.** `TestItsOwnClonesAreNotMirrored`.

**Cost.** Three `stat` calls for each repository of a folder.
