# -w missed words, and found parts of words

**How it showed.** Found by the review of 688d9fc. `/-2/` missed `x = -2`, `café` missed its decomposed form, and `ber` found `über`.

**Cause.** It was written with `\b`, which knows only ASCII and needs a word on one side. A literal became a regex of one Unicode form.

**Fix.** The matcher has two assertions, `\y{start-half}` and `\y{end-half}`, named much as ripgrep names them, and `-w` puts them around each term. A literal keeps its forms. Matching the neighbouring character instead needs no new syntax, but puts it in highlights and in `-o`, and misses a second word after one space.

**Test.** `TestWholeWordsAgreeWithTryingEveryRange`, on 20,000 seeded lines for each of 18 terms.

**Cost.** Such a regex's DFA tells apart the ranges of Unicode's letters, once in each process. Plans are those of `\b`. A literal that ends in punctuation now needs an edge there too.

It was timed against 688d9fc with other fixes, in [the row for 319d667](../cost-of-the-fixes.md).

They first began with `\b`, as ripgrep's do. A tester of the fix found that a server of 688d9fc reads that as `\b` and a literal, and calls its empty answer complete. It refuses `\y`.
