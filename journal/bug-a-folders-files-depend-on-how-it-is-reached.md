# A folder gained ignored files when it was pushed by its own path

**Found by** a tester of the clients. 688d9fc did the same.

**How it showed.** `top/.gitignore` kept `*.env` out of `top/notes` in `spur push top`. Then `spur push --public top/notes` added those files and opened them. So did `top/notes top`, but not `top top/notes`.

**Cause.** Outside a work tree, rules counted only up to the folder that was named. Of two readings of one folder, the first was kept.

**Fix.** Outside a work tree, every `.gitignore` above counts, and a notice names those above the named folder. Through a link, a file must pass the rules above both ends.
The paths are taken in a fixed order, inner ones first, so a folder that is named is wanted whether or not the one above is named too.
A follower no longer has to remember a work tree whose `.git` has gone, since its rules count without it.

Sorting the paths alone would have left the likelier case, with one path. Noting the named folder on the server would have been more state to lose.

**Missed at first.** The home folder's `.gitignore` counted too, and a tester found what that cost. With any rule there, `spur up` ran git for each of 100 plain folders in each look, so a commit took 44 to 50 s in place of 1 to 2.
And one that lets in only dotfiles emptied the folders under it. So that file counts as it did before: if the home folder is named, or is a work tree.
The bug therefore stays open for that one file, and `TestAFolderGainsNoFileThatAPushOfTheHomeFolderLeftOut` is marked. Closing it needs a follower that keeps git's answers between looks.

**Tests.** `TestAHomeFoldersRulesCountOnlyIfItIsNamed`, `TestAFolderHasTheSameFilesHoweverItIsReached`, `TestTheRulesAboveBothEndsOfALinkCount`.

**Cost.** A `.gitignore` above the named folder now leaves files out, all of them if it says so, and slows a follower as one in that folder does. If a home folder loses its `.git`, its rules end at once. A folder whose path has a link in it is listed twice, though its files are read once.
