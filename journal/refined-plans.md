# Plans that keep words, gaps, capitals, shapes and runs

**Problem.** A plan of folded substrings throws away `\b`, `\s` and case, and has nothing at all for `[0-9a-f]{40}`. On real code those
queries read mostly false blocks. The patterns that hunt for secrets were the worst, and many were refused.

**Design.** The substring plan stays as it was. A second plan, the refinement, is intersected with it.

- It is planned only when a segment's rarest list has over 8 blocks. Small segments and those of version 1 ignore it, so it needs no
  rows, pushes don't pay for it, and old data gains it by being indexed again.
- One analyzer runs over several *views* of the regex, each a map from characters to symbols: words, spaces, exact case, shape and outline.
  So prefixes, alternations and repeats are worked out once. Runs have a small analysis of their own.
- `(?i)\bkey\b` matches `xKey` if that K is the Kelvin sign, and `\s` matches a form feed. Blocks with such characters get one mark, and
  those two views say "or has the mark".

| Option | Outcome |
|---|---|
| Give `\r` and `\f` the code of a space | Not built: version 1 segments, which are still searched, would need a second table |
| Squeeze runs of spaces in the index | Not built: a search for two spaces would lose its plan. Gaps are planned for each width instead |
| Runs marked at powers of two | Built (fbe32e2). `0x[0-9a-f]{9,}` admitted every table of 32-bit numbers |
| **Runs marked at 18 lengths, and outlines of hex** | 5 MB more in 2,903. Refusals fell only from 12 to 11 of 81, and from 9 to 8 of 60 |
| A shape for decimal digits beside that for hex | Not built. The hex shape already tells a date from a social security number |
| Exact lengths of runs; pairs of words | Not built. They are what most remaining refusals need |

## Results

18 repositories, 3.3 GB, with four forks each, in one replica that `spur-lab shard each` asks as one shard of 2,000. The machine was heavily shared.
The lists of queries are model-written. The first two were looked at while tuning, and the third was written afterwards. All three are in `internal/lab/oneshard/testdata`.
The ordinary queries were sampled from other people's code, and aren't kept. "Before" is the build just before
this change and [the filters](filters-in-lists.md). CPU is the shard process's, in ms, and is the range of three runs.

| List | Refused, before | After | CPU, before | After | CPU with no limit on cost, before | After |
|---|---|---|---|---|---|---|
| 81 hard | 25 | 11 | 4.3-4.7 | 4.9-5.4 | 76 | 17 |
| 60 hard | 20-22 | 8 | 4.0-5.3 | 2.7 | 88 | 41 |
| 50 hard, held out | 15 | 5 | 2.6-3.2 | 2.0-2.2 | 56 | 11 |
| 6,000 ordinary, held out | 34-40 | 15-17 | 1.13-1.21 | 0.59-0.62 | | |

A refusal is cheap, so answering a query can raise the mean. The columns with no limit are one run, with a deadline of 1 s, which cut 6 queries
before and 1 after. The goals were 1 refusal in 50, a tenth of the CPU, and 0.35 ms on 10 GB. All three are missed.

The new lists take about 8% of a shard's CPU for indexing. A replica of that set stores 0.88 of its content.

## Most refusals were the benchmark's

On 10.8 GB, 21 of the 191 were refused, and we set out to give them better plans. Reading their candidates showed that 20 have matches on that shard:
`for\s*\(\s*;\s*;\s*\)` has 8,017. With no hit within the allowance, the benchmark supposed that 2,000 shards have none. A gateway goes on with its sample
for 2.4 s of work before it believes that. Given the same rule, with this shard as the sample, 2 are refused. **That mended the measure, and not the engine,** so `shard each` prints both counts.

One real fault showed. Only a regex's first two gaps were planned, and neither if their cases were too many. Now up to five are, two neighbours at a time, or singly (eb32f5e).
By the old count that answered only one more.

| Files that are candidates | Before | After |
|---|---|---|
| `catch\s*\(\w+ \w+\)\s*\{\s*\}` | 52,476 | 8,544 |
| `\bint\s+\w+\s*=\s*0x[0-9a-f]{9,}` | 14,231 | 3,390 |
| A key's name, `\s*[:=]\s*` and a quoted token | 32,305 | 10,229 |
| `for\s*\(\s*;\s*;\s*\)` | 18,394 | 10,118 |

## What is left

- Common words on one line: `TODO.*remove`, `\bthrow\s+e;`, `"the the the"`. Only lists of pairs, or positions, would help.
- Runs inside longer runs: `AC[a-f0-9]{32}` in exact case reads every long line of hex.
- Exact case in under five bytes: `Elif`, `inT`.
- `"return return"` was refused, although reading all of its candidates took 4 MB. The estimate of the rest of a scan is too high there.

**A bug that the random test caught.** A long line's filter can't tell whether the block has the mark, so the filter holds both spellings and ignores
that branch. At first the mark was false wherever it was tested. A multiline plan tests each leaf alone, and so lost matches.
