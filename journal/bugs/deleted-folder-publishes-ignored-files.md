# `rm -rf` of a followed folder published its ignored files

**Found by** a tester of the fixes to pushing. 688d9fc did the same.

**How it showed.** `rm -rf` of a public folder under `spur up` removed its `.gitignore` first, and then spent 4 s in `.venv`. The follower pushed `.env` meanwhile. With the folder gone, no later push took it out.

**Cause.** Each listing went by the rules that were on the disk at that moment.

**Fix.** A folder remembers the rules that it has read, and the work tree that they came from. If they go while their folder stays, they count for ten more minutes.
[The first fix](short-lived-files-freeze-a-folder.md) only failed a push in which a listed file vanished, and here none does. It is gone.
Keeping the rules for as long as the process runs would leave files unindexed, unsaid, after a `.gitignore` was removed on purpose.

**Tests.** `TestAFolderThatIsBeingDeletedPublishesNoIgnoredFile`, `TestRulesThatHaveGoneEndAfterAWhile`.

**Cost.** Removing a `.gitignore` takes ten minutes to have effect under `spur up`; emptying it doesn't. What a deletion has left after ten minutes, or at a restart, is taken as it lies, as is any folder whose rules were removed.
In those minutes the follower also takes out again what a `spur push` has sent.

**Missed at first.** Another tester removed a `.gitignore` with a `!` rule, which then went on letting in files that the top's rules left out. While any rule is recalled, the folder is now listed by the present rules too, and a file must pass both: `TestARuleThatHasGoneLetsNoFileIn`.

Those ten minutes are a known issue: `TestAFollowerTakesFilesOnceTheirGitignoreIsRemoved` is expected to fail.
