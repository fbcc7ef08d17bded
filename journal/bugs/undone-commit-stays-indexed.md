# A commit that was undone stayed indexed

**Found by** the review of 688d9fc.

**How it showed.** A secret was pushed, and force-pushed away while the first hook was still uploading. The second hook found the server up to date, and the first then landed.

**Cause.** A push that finds nothing to do writes nothing, so the first push's base still held.

**Fix.** Whoever lands a commit reads `HEAD` again, and pushes until they agree. `spur sync` asks its remote again, and a plain folder is pushed again if it has gone back. Having the second hook write was no cure: a push whose caller still waits must be allowed to land.

**Tests.** `TestACommitThatIsUndoneDuringItsUploadDoesNotStay`, `TestAPassUndoesWhatWasUndoneDuringItsUpload`.

**Cost.** One reading of `HEAD`, of the remote's branches or of the folder, after each commit. The undone commit is still in the index between the two pushes.
