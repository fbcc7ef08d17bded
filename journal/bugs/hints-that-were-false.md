# Hints were false, or missing where a miss was silent

**Found by** models that used Spur on real code, and that tried inputs from users of other tools.

| How it showed | Cause | Fix |
|---|---|---|
| An empty `symbol:` answer blamed files with lone CRs | A name's pattern is anchored, and every anchor was taken for a line's | Only a character outside ASCII makes an obstacle for a name. A regex that spans lines meets lone CRs only if it has `\n` or an anchor. If the name by itself finds a file, the hint says that fields, locals and prototypes aren't definitions |
| A hint said that the source lacks a message, beside the source line that has it | The sentence was the same wherever the message had been found, and later pages don't know where | No hint about a message claims more than the page shows |
| `uses:` left out the calls in `.y` files with no word | The hint came only with an empty answer, and only if a quarter of the scope was in such languages | A second search looks for the word in code that `uses:` doesn't read, and the hint names one file |
| `symbol:bail!`, `C:\\Temp`, `/try[\s\S]*catch/`, `case:yes … path:makefile` and `-path:build-*` were silently wrong | No rule knew them | Each has a hint, with the query that works |
| A pointer to Git LFS among tests had no hint | Tests never counted in the census | They count if the query has a `path:` |
| `repo:bank/web` led nowhere | Only a name's last part was completed | Any end of a name is |

The second search is the same caller's, at the same snapshot, so a file that they can't read changes no hint.

| Option for `uses:` | Why not |
|---|---|
| Always say that some languages are skipped | It would be on every answer, and say nothing of this one |
| Have shards report the files that they skip | They would have to read files that can't match, and a full page ends the scan before it meets them |
| Read `.y` files as C | It mends one language of some 400 |

At first every empty `symbol:` answer got the hint about fields, with no second search. That blamed them for a name that is nowhere, so the suggestion is now tried first. The one for `(?s)` isn't, since empty regexes are common and that search is costly.

**Tests.** `TestHintsAreTrueAndNoMissIsSilent`, and `advice/testdata/advice.txt`.

**Cost.** An empty `symbol:` answer and the first page of `uses:` each take one more search. On 16 repositories and a busy machine, `uses:Close` went from 4 to 7 ms to 7 to 10 ms.
