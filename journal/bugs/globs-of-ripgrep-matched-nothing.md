# A glob that works in ripgrep matched nothing, in silence

**How it showed.** `probe -path:**/tests` still gave `a/tests/t.c`, with no hint. Ripgrep skips a folder that a glob matches, while Spur's globs must reach the end of a file's path.

**Cause.** The advice for such a glob was only a guess, and guesses are shown only with an empty answer. An exclusion that matches nothing leaves the answer full. Classes such as `[0-9]` and `[Tt]` were noticed only in an extension.

**Fix.** An excluded glob whose last part looks like a folder's name always gets the hint, and a suggestion that ends in `/**`. Names with an extension, names that Linguist knows as files, and names in capitals are taken for files. Ranges, pairs of cases and negated classes get advice wherever they stand; `[id]` and `[user-id]` don't, since web frameworks name folders so.

Matching folders, as ripgrep does, would have changed the answers to existing queries.

**Test.** The cases from `probe -path:**/tests` on in `search/advice/testdata/advice.txt`.

**Cost.** A hint that isn't needed, for an excluded file with a lower-case name and no extension, such as `**/configure`.
