# `spur up` took over a folder that was pushed with its repositories

**Found by** a tester of the fixes to pushing.

**How it showed.** `spur push --repo` made a private repository of a folder with a clone in it. `spur up` stripped the clone's files from it, and `spur push --public` of the folder then published it, with its loose files.

**Cause.** The server had nothing from under the folder, so `spur up` kept it whole and marked it `+beside`.

**Fix.** That of [the divided folder](up-revives-a-divided-folder.md): a follower keeps whole only what it has pushed whole itself.

**Tests.** `TestAFollowerLeavesAFolderThatWasPushedWithItsRepositories`.

**Cost.** `spur up` warns that this repository keeps its old files.
