# Classifying files

**Problem.** Every location needs a language and its vendored and generated flags. go-enry has Linguist's rules, but takes
29% of Zoekt's indexing time.

**Measured** on 121,393 files of 14 open-source repositories (954 MB), on one core:

| | Time | Rate | Differs from enry |
|---|---|---|---|
| enry as it comes (43793a8) | 25.5 s | 37 MB/s | |
| Spur | 4.8 s | 198 MB/s, and 5 µs for the median file | 7 languages, no flag |

The vendor rules and the heuristics for extensions such as `.h` run on Spur's DFA. The regexes for modelines and generated names
run only after a cheap filter. Heuristics read the first 50 KiB, as Linguist's own do and enry's don't; all 7 files that differ
are larger. Three quarters of the remaining time goes to 1,600 assembly and `.inc` files, whose extensions are ambiguous
enough to reach enry's classifier.

**A wrong guess.** We hoped to skip reading content for a clear extension, which would make forks cheaper. But a modeline
comes before the extension in Linguist's order, and "Code generated by" can be in any `.go` file. Content is always read.

**A fault found by reading.** enry's classifier breaks ties by the order of a map. An empty file is scored by priors alone, and
many are equal, so two replicas could give one file different languages. We nudge the priors by name, once, at start.

**Start-up, not fixed.** enry builds its tables when a process starts: 27 ms and 16 MB allocated, in every role and in each
run of the command line. It is the largest such cost in the binary.

| Option | Start-up | Why not |
|---|---|---|
| Link only enry's `data` package | 13 ms, 5 MB | loses the classifier, so ambiguous extensions change language |
| Generate our own lazy tables | not built | the tokenizer and 31 rules for generated files are code, which we would have to copy and keep |
| A patched enry | not built | needs a `replace` line, which breaks `go install` |

The right fix is lazy tables in enry itself.
