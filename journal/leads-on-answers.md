# The testers' leads on answers

Models that tested fed33ff0 left these leads untried, or saw them once.

| Lead | How it was tried | Result |
|---|---|---|
| A quoted literal with a line break finds no such path | On `spur up` | True. [Fixed](bugs/a-path-with-a-line-break-was-not-found.md) for `path:`. A bare literal gets a hint to use a regex, which finds it |
| `spur count --lines --json` lacks `stale` | Read | True, and it lacked `lag`. [Fixed](bugs/a-count-of-lines-had-no-lag-in-json.md) |
| `spur search -s 'OR REPLACE'` reads as `REPLACE` | On `spur up` | True, since `case:yes` stands before the `OR`. The answer has a hint to put it in quotes, also beside results. Left so |
| MCP's first line omits LAGGING on a page with a cursor, or in a count | Read | No longer so: pages, counts and clicks share `warnings` |
| A `ref:` that selects few refs gets `too_many_refs` | Not tried again | Fixed earlier: see `refchoice_test.go` |
| Very many oversized files slow every search | Read | Fixed earlier: `TestHiddenOversizedFilesAddLittleWorkToASearch` |
| The vector code ran only with AVX-512 | The tests of `match` and `postings`, with `GODEBUG=cpu.avx512bw=off,cpu.avx2=off` | They pass. AVX2 alone wasn't tried |
| `uses:` misreads `#if (0)`, `__has_include`, nested `v-pre` and some JSX | Written inputs | [Fixed](bugs/odd-literals-hid-uses.md), but for Pug. `< p>` wasn't tried |
| A click in 2 MB of odd Swift takes 8 s | On `spur up` | [Fixed](bugs/a-click-in-an-odd-file-took-seconds.md): 0.8 s |

Not tried: the order in mid-embargo, the bounds of estimated counts, the memory of a scan's queue, the time that each piece of a huge result takes to choose its lines, and `or_latest` after a rename.
