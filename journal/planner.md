# Planning a regex as substrings

**Problem.** The index holds trigrams and sampled 6-grams of 2 KB blocks, and most queries ignore case. A plan must never
exclude a match, and every literal in it is a lookup in every segment of every shard.

**Starting point.** google/codesearch (`index/regexp.go`) tracks the exact strings, prefixes and suffixes of each part of a
regex. We do the same, and differ in three ways.

1. It cuts strings into trigrams once they reach four bytes. We keep them whole, or the 6-grams would be of no use, and the
   plan needn't know how a segment is indexed. The matcher reuses the plan as its prefilter.
2. It spells out every case variant, eight or more for a trigram. We fold the indexed text instead. ASCII lower-casing alone
   isn't enough: `(?i)k` also matches the Kelvin sign, and `(?i)s` the long s, so `keys` would have four spellings. Folding those
   two as well leaves one. Folding all of Unicode would also fix Cyrillic, but would tie stored segments to a Unicode version.
3. It takes `x{2,}` as `x+`. We write out up to six copies, so `(tok){2,}` requires `toktok`.

**How far to multiply out classes.** Both limits were run on every 20th file of 14 open-source repositories (27,076 blocks).
Each cell is literals in the plan, then blocks admitted.

| Regex | At most 16 spellings | At most 128 |
|---|---|---|
| `\d{4}-\d{2}-\d{2}` | 0, all | 100, 1,962 |
| `\b\d{1,3}\.\d{1,3}\.\d{1,3}\.\d{1,3}\b` | 0, all | 100, 4,417 |
| `type\s+network\s+(struct\|interface)` | 4, 115 | 7, 74 |
| `\bv\d+\.\d+\.\d+-rc\.?\d` | 1, 12 | 110, 9 |

The wide limit is worth 6 to 14 times where there is no literal, and spends 109 more lookups to save 3 blocks where there is
one. So the planner tries 16, and 128 only if that requires nothing. The second try costs about 50 µs. We had filed dates and
addresses under "no trigram", and were wrong.

**What failed.** An alternation of 120 Cyrillic words planned as "everything". Our first guess was that Go's parser, which
factors out first letters, had left branches too short to look up. That can happen and is handled, but the test still
failed: each word had dozens of spellings, the plan passed its 2,048 literals, and pruning an OR can only drop all of it.
Now literals are first cut to their shortest useful prefix, which merges spellings.

**Known weak.** A literal outside ASCII that ignores case is planned in pieces of three or four letters, with up to 16
spellings each.

[Refined plans](refined-plans.md) adds what substrings leave out.
