# A bare clone of one branch deleted the other refs

**Found by** a model that tested an earlier fix. It was a known issue at 5d20ddae.

**How it showed.** `git clone --bare --single-branch` took a whole clone's path, and the next push with globs deleted the other indexed branches and tags.

**Cause.** A bare repository passed for the project itself, and git keeps no setting that shows such a clone to be narrow.

**Fix.** A clone with a remote, bare or not, loses a ref only if that remote lacks it too. A bare repository that is trusted, or pushed by its hook, is still the project itself. The reflog no longer proves a loss.

**Tests.** `TestABareCloneOfOneBranchDeletesNoOther` and `TestAHookDeletesARefThatItsBackupStillHas`.

**Cost.** A branch that you delete in a clone stays indexed while `origin` has it, or can't be asked.
