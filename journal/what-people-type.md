# What people type

**Problem.** A bare name found its definition. But people type `Cart.total`, `skip list` or a line from a log, and of 71 searches typed that way only 37 had their
target in the first three. Rewritten by a rule, nearly all did. So the index had what was needed, and what a query matches didn't have to change.
[The figures](../docs/performance/ranking.md#what-people-type) are from twelve repositories that nothing was tuned on, with one exception below.

## Who owns a definition

| Option | Against it |
|---|---|
| The owner as a second term: `symbol:total Cart` | It matches every `total` in a file that mentions `Cart`, and can't choose the line |
| Store each definition's owner | Indexing would read every token, where it now skips the bodies of functions. A module's name depends on the path, which a blob doesn't have |
| **The second term to narrow, and a walk of the file's scopes to decide** | It reads the whole of each file that has both names |

Only the last was built. The parser adds the second term itself, so covers, audits and counts needed no change. The walk takes the stored definitions as its
input, and so reuses every rule about what a type is. The owner is the innermost type, and not any scope: otherwise `cart.py` would make each of its classes' methods a `Cart.total`.

## Types before constants

Splitting a class by kind without a list would make a page read every file that defines `name` as a constant, to prove that none defines it as a function. One
more posting for each major definition cost 0.2% of the index (279.2 to 279.8 MB). It was feared that a function in a test would now push aside a constant in source.
On the held-out set the MRR of common names rose, from 0.913 to 0.938.

Four classes of definitions could mean four passes. One gathers all four where few files define the name, which is nearly always.

New definitions and that list need the text indexed again. Meanwhile replicas differ, so results go by tier alone until one logged epoch, as in the last upgrade. `symbol:` keeps working this time.

## A message's value

A number, a path or a quoted string can be recognized. `alice` can't, and the gateway may not search again to find out.

| Option | Against it |
|---|---|
| Suggest nothing | A third of the drawn values for `%s` are plain words |
| `"first half" OR "second half"` | Half of a short message is a common phrase |
| **A regex with a choice for each word that may be the value** | It is ugly. Words such as `not` and `failed` are left out, to keep it short |

At first it was offered only for an empty answer, and found 42% of plain words, since some large file usually has all of a sentence's words. The first hit's class says
whether any file has the phrase, at no cost. With that, it found 88% on the same repositories.

## What it cost: a wrong guess

The joined name and the phrase are rarer than their words, so a page of several words was expected to get cheaper. **It got dearer.** Those classes seldom fill a page,
so the old ones still run. And the best lines can't be known without reading every block that has enough of the words, where the first ten took a block or two.

| A shard's CPU for a page, ms | Before (441eb1f) | After (3ddf80d) | |
|---|---|---|---|
| 189 ordinary queries | 0.60 (0.56 to 0.67) | 0.65 (0.56 to 0.69) | +8% |
| 75 types' names as words | 6.3 | 8.9 | +42% |
| 75 pairs of words from one file | 3.6 | 6.0 | +65% |
| 100 sentences | 11.2 | 19.9 | +78% |

These are medians of seven alternating runs on 361 MB in one shard, at a load average of 16 to 20. Choosing lines was 47% of a sentence's profile. 8fe1916 then spared files with one path the
walks through their locations, and stopped scoring a block once no line could win. That left choosing lines at 39%. The machine was too busy afterwards for times worth keeping.

What remains follows from the promise of the lines with the most terms. A word of under three letters rules out no block, and a block of 2 KB often has two common words on different lines.
Promising only definitions, the phrase and lines with all the terms would let the index rule out most blocks. That wasn't built.

## What the held-out set showed

Its first run found 82.9% of qualified names, and 12% of Ruby's frames. The rule for those wanted a file that ends in `.rb`, and one repository has thousands of methods in `.rbi` files.
Rakefiles would have failed alike. The rule was mended, so that form's figure is no longer held out. The other 810 queries had 99.6% at the first run.

The remaining 2.5% of messages weren't traced one by one. A likely cause is that definitions go before the phrase, so a file that defines the message's words can show three of those instead.

## Blaming binary files

One binary file in scope made every empty answer blame it, and at any size there is one. Their text isn't stored, so nothing can tell whether they hold the word.
Their share of the scope stands in for that. It is counted only for a `repo:`, `org:` or `path:`, whose lists bound the work.
