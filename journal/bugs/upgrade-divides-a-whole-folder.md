# The upgrade took a folder for divided that never was, and missed one that was

**Found by** a tester of the fixes to pushing. The first came with [the mark of a division](divided-folder-is-pushed-whole-again.md).

**How it showed.** A clone was pushed from `site/tool` and moved away, and only then did 688d9fc push `site`. After the upgrade `site` was refused as divided.
And with a token that can only push, a folder that 688d9fc had divided was pushed whole, with a private subfolder.

**Cause.** 688d9fc left no mark, so a division was inferred from any git repository that came from under the folder. Such a token has no list to infer from.

**Fix.** The inference now counts only where a wrong answer would show someone a file. A folder whose files are exactly its repository's goes on whole, since nothing was kept out. So does one whose repository stays private with no readers, just as if it had none yet.
A token that can only push is refused for a folder that has changed, and leaves no mark, so one push by the admin settles it.

**Still open.** A folder that has changed, and that others can read, is still refused until `--repo`. The order of the pushes wouldn't tell, even if the API gave it.
A clone that returns at the same commit makes 688d9fc divide the folder and push nothing, so the server is as if it had never returned. A loose `.env` that was then kept out looks like any new file.

**Tests.** `TestAnEarlierReleasesFolderStaysWholeIfItIsUnchanged`, `TestAnEarlierReleasesFolderStaysWholeOnlyIfNoOneGains`, `TestADivisionByAnEarlierReleaseHoldsForATokenThatCanOnlyPush`, `TestOnePushByTheAdminLetsATokenThatCanOnlyPushGoOn`.
`TestAnEarlierReleasesFolderThatWasNeverDividedStaysWhole` is marked.

**Cost.** A job that pushes a plain folder with such a token, and without `--repo`, needs one push by the admin after the upgrade.
