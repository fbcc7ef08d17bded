# A look-alike counted as the case that was typed

**How it showed.** On a cluster of 2,016 shards with no fault, the checker found one file whose best two lines were the wrong ones. Every line that was shown did match. The record wasn't kept.

**Wrong guesses.** We suspected the width: a process's share of the inline bytes, or lines that were cut after they had been chosen.
The report had the seed, so we went through the generator's streams until one made the file. With the query as we read it, `KEY`, every answer was right. Its first letter was the Kelvin sign, and with that it failed each time, on one process.

**Cause.** A literal matches its composed and decomposed forms. Unicode also maps a few characters to look-alikes, as the Kelvin sign to K, and matching leaves those apart.
Ranking and `uses:` each had their own way to list a name's forms, which didn't. So `KEY` in ASCII counted as the very spelling that was typed, and went before an earlier line.

**Fix.** Both now take `Query.Spellings`, which shares its rule with matching. That changes the order, so the previous [edition](../editions.md) keeps the old forms.

**Tests.** `TestALookAlikeIsNotTheCaseThatWasTyped` and `TestALiteralMatchesEachOfItsSpellingsInExactCase`.

**Cost.** None that shows.
