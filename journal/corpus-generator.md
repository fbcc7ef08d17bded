# The corpus generator

## The problem

Every figure at scale is measured on generated text. An n-gram index is very sensitive to that text: random words make every
query selective, and copied files make every query common. The generator also has to write 300 GB on many machines at once, and
answers have to be checkable at a size that nothing can scan. The source to learn from is about 60 MB of Go.

## The text

Only the last of these was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| Copy real files, with a unique line added | The vocabulary stops at the source's. At 10 GB every rare name would be in 170 files. |
| A Markov chain over tokens | It has no memory beyond a few tokens, so a file doesn't reuse its own names. That reuse is most of what LZ4 and block postings gain on real code. It also costs a cache miss for each token. |
| Shuffle real lines | The same loss of locality. |
| **Real runs of lines through a substitution cipher** | |

The cipher works on the parts of identifiers: `parse`, `Header`. A package of 48 files has one key, and each part that it changes becomes
another of about the same frequency, or for rare parts an invented one. Since the substitution is consistent, whatever repeated in the
real text repeats in the copy. Keywords and widely used API names are kept. Writing is a copy between marked holes: 360 MB/s a core.

Measured on 1 GB. Text and lists are over the raw size, and costs are the shard's CPU in ms.

| | Real | Half of parts changed (`e6c1e08`) | 3/8 changed, with idioms (`d9b85db`) |
|---|---|---|---|
| Compressed text, posting lists | 0.329, 0.398 | 0.389, 0.438 | 0.386, 0.436 |
| zstd of each file alone | 0.238 | 0.295 | 0.296 |
| Distinct words for each MB | 2,880 | 3,870 | 3,370 |
| The worst of the seven ordinary classes | | +25% | -15% |
| Weak regexes | 2.2 | 14.2 | 1.7 |
| Regexes with no trigram | 187 | 76 | 85 |

**I expected the ordinary classes to need tuning, and they didn't.** The weak regexes did: they cost 6.5 times too much. A weak regex is cheap
when its matches are dense, because the page fills early. `[A-Z]\w+Exception\b` matches 7.0% of real files and matched 0.05% of generated ones, since Go has no
exceptions. Links and mail addresses were short too. A table of eight line forms now tops each up to its real share. That is fitting to the test
queries, and the docs say so.

**I expected changing fewer parts to improve compression.** It moved by under 1%, which in hindsight is what a consistent substitution should do. It did shrink the vocabulary.

**Regexes with no trigram are still half as costly as on real code.** `[ \t]+$` matches 2.2% of real files and 2.6% of generated ones, yet took 429 ms against 124.
My guess is that real matches cluster in tests and vendored files, which rank last, while generated ones are spread evenly. I didn't confirm it, and
didn't fit the generator to one more query.

## Everything is a function of the seed

A repository, a file and a later push are each computed from their number, with integer arithmetic only: `math.Exp` may differ in its last bit between
processors, and one such bit would change a file's size. A file's number is in its name, and a commit's name is its revision. So from `(repository, commit, path)`
in any answer, a client regenerates the file and compares blob ids. That checks "one commit for each repository" on every kind of query, with no
shared state between client machines, and it is why a run can follow another on the same corpus.

A fork picks its origin with a quadratic skew. Under Zipf's law the first repository would have a twentieth of all forks, and its size would
decide the size of the corpus. Even so a small corpus strays: 8,000 repositories asked for 60 files each and had 76.

## Loading

Forks name their blobs without asking first, and fall back on a 422. Other repositories ask about their vendored files, if those come to 16 KB. For 3,000
repositories that sent 386 MB of 1,803. A part holds whole fork families, so no machine waits for another. Resuming asks the cluster for each repository's commit,
which costs a read a repository and needs no file of progress that could be wrong.

## Measuring fairly

- Zoekt exported 64 queries/s through its JSON API, about half of what it is known to do over gRPC. The benchmark now uses gRPC for exports and JSON for pages.
- The first measure of capacity used 48 clients on an unpinned cluster. "Three times capacity" then gave 185% of it in good answers, so the clients had been
  the limit. It now uses 128. If that figure is well over 100%, the overload phase proves less than it says.
- A scan with Go's regexp takes about 42 minutes of CPU for the 200 queries on 1 GB, too slow to check fresh queries on every run. By default it skips lines that lack a
  literal which the regex plainly requires. That rule shares no code with the planner, and a test holds it equal to the full scan. On the real repositories both find the same 1,564,656 lines.

## Each class, on real and generated code

[The manual](../docs/performance/corpus.md#against-real-code) has the corpora and the commands. Ordinary queries are sampled from each corpus by the same rules. The weak ones are the same 11 for both. This is the shard process's CPU
for a page of 100 files, from one run of each; the other processes' cost doesn't depend on the text, and would hide a difference.

| Class, in ms | Real | Generated | Difference |
|---|---|---|---|
| Rare identifier | 0.50 | 0.42 | -16% |
| Common identifier | 1.43 | 2.67 | **+86%, a miss** |
| Phrase | 0.41 | 0.45 | +9% |
| Absent | 0.16 | 0.17 | +5% |
| 3 or 4 letters | 1.52 | 1.43 | -6% |
| Strong regex | 0.55 | 0.45 | -18% |
| Alternation | 3.19 | 3.82 | +20% |
| Weak regex | 1.77 | 1.91 | +8% |
| Regex with no trigram | 100 | 72 | -28% |
