# Editors opened the wrong line or column

**Found by** a model that followed the manual as a new user.

**How it showed.** With `type:diff`, Vim and fzf opened today's file at a past line's number. In a file that isn't UTF-8, the column was too high by two for each invalid byte before it.

**Cause.** `--vimgrep` printed a patch's line numbers as if they were a file's, and counted the bytes of the decoded text.

**Fix.** It refuses a search of history, and counts each replaced byte once.

**Test.** `TestOutputForEditors`, and the test of a history's output, which no longer expects `--vimgrep` to print patches.

**Cost.** A lossy file that also has a real U+FFFD before the match gets a column that is too low.
