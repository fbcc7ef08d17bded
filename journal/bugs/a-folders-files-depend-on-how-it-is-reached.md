# A folder gained ignored files when its own path was given

**Found by** a tester of the clients. 688d9fc did the same.

**How it showed.** `top/.gitignore` kept `*.env` out of `top/notes` in `spur push top`. Then `spur push --public top/notes top` added those files and opened them, though `top top/notes` didn't. So did `top/notes` alone.

**Cause.** Outside a work tree, rules count only up to the folder that was named. Of two findings of one folder, the first was kept.

**Fix.** The paths are taken in a fixed order, outer ones first. **The case of one path is still open**, and so are that of a link to it beside `top`, and the first push of both where `top` holds no repository.

**Tried, and undone.** Every `.gitignore` above a plain folder was made to count, up to the root. That closed both cases, and a tester found what it cost:

- With any rule in `~/.gitignore`, `spur up` ran git for each of 100 plain folders in each look. A commit took 44 to 50 s to be searchable, in place of 1 to 2.
- A far file that lets in only dotfiles (`*`, `!*/`, `!.bashrc`) emptied the folders under it.
- A far `*` is skipped for a named folder, and that made a nearer `site/*` be skipped too, which published ignored files.
- The follower's memory of the work tree above had been dropped as needless, so a `git init` in between published ignored files at once.

Stopping short of the home folder mended the first three for that folder alone. A fix probably needs the server to note which folder's rules a repository was made with.

**Tests.** `TestTheOuterFoldersRulesCountInEitherOrder`. `TestAFolderGainsNoFileWhenItIsGivenAlone` is marked.

**Cost.** A folder that `top` ignores whole is empty if both are given, in either order, with no notice. That is an upgrade step: push it alone.
