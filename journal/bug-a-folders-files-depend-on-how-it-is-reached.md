# A folder gained ignored files when it was pushed by its own path

**Found by** a tester of the clients. 688d9fc did the same.

**How it showed.** `top/.gitignore` kept `*.env` out of `top/notes` in `spur push top`. Then `spur push --public top/notes` added those files and opened them. So did `top/notes top`, but not `top top/notes`.

**Cause.** Outside a work tree, rules counted only up to the folder that was named. Of two readings of one folder, the first was kept.

**Fix.** Outside a work tree, every `.gitignore` above counts, and a notice names those above the named folder. Through a link, a file must pass the rules above both ends.
The paths are taken in a fixed order, inner ones first, so a folder that is named is wanted whether or not the one above is named too.
A follower no longer has to remember a work tree whose `.git` has gone, since its rules count without it.

Sorting the paths alone would have left the likelier case, with one path. Noting the named folder on the server would have been more state to lose.

**Tests.** `TestAFolderHasTheSameFilesHoweverItIsReached`, `TestTheRulesAboveBothEndsOfALinkCount`.

**Cost.** A `.gitignore` in a home folder now leaves files out of the plain folders under it. A folder whose path has a link in it is listed twice, though its files are read once.
