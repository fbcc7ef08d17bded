# Naming an ignored folder dropped all of the rules above it

**Found by** a tester of the clients. 688d9fc did the same.

**How it showed.** A work tree ignored `.env` and `dist/`. `spur push --public dist` published `dist/.env`.

**Cause.** A folder that the user names is wanted even if it is ignored. To get at it, the listing was made again with no rule from above.

**Fix.** Git says which line ignores the folder, or one above it. Only that line is skipped, and the listing is tried again until none does. A `!` rule for the folder wouldn't do: under a home folder's `*`, nothing in it would be left.

**Test.** `TestOnlyTheRulesThatIgnoreANamedFolderAreSkipped`.

**Cost.** One more run of git for each line that is skipped, in each listing. Files that the other rules ignore leave the index, which is an upgrade step.

**Missed at first.** A tester of the fixes to pushing had both `dist/` and `dist/*`, and the second emptied the repository. In a folder that is ignored, a rule above that matches any name is now skipped too.
That question at first made git remember the folder as one with no rules, so its own `.gitignore` was passed over, as another tester found. A second git is now asked, and the test has such a file.
