# The testers' leads on answers

Models that tested fed33ff0 left these leads untried, or saw them once.

| Lead | How it was tried | Result |
|---|---|---|
| A quoted literal with a line break finds no such path | On `spur up` | True. [Fixed](bugs/a-path-with-a-line-break-was-not-found.md) for `path:`. A bare literal gets a hint to use a regex, which finds it |
| `spur count --lines --json` lacks `stale` | Read | True, and it lacked `lag`. [Fixed](bugs/a-count-of-lines-had-no-lag-in-json.md) |
| `spur search -s 'OR REPLACE'` reads as `REPLACE` | On `spur up` | True, since `case:yes` stands before the `OR`. The answer has a hint to put it in quotes, also beside results. Left so |
| MCP's first line omits LAGGING on a page with a cursor, or in a count | Read | No longer so: pages, counts and clicks share `warnings` |
| A `ref:` that selects few refs gets `too_many_refs` | Not tried again | [Fixed earlier](bugs/few-refs-were-called-too-many.md) |
| Very many oversized files slow every search | Read | Fixed earlier: `TestHiddenOversizedFilesAddLittleWorkToASearch` |
| The vector code ran only with AVX-512 | The tests of `match` and `postings`, with `GODEBUG=cpu.avx512bw=off,cpu.avx2=off` | They pass. AVX2 alone wasn't tried |
| `uses:` misreads `#if (0)`, `__has_include`, nested `v-pre` and some JSX | Written inputs | [Fixed](bugs/odd-literals-hid-uses.md), but for Pug. `< p>` wasn't tried |
| A click in 2 MB of odd Swift takes 8 s | On `spur up` | [Fixed](bugs/a-click-in-an-odd-file-took-seconds.md): 0.8 s |
| The order in mid-embargo | On `spur up`, a repository turned public behind a push of 40,000 files | Right. Its readers had it by its stars, strangers were told of the lag, and pages of three agreed with one page |
| The bounds of estimated counts | 300 estimates on 90,000 files, beside Python's `re` | Four missed, where 99 in 100 allows about three |
| A scan's queue has no bound | Read, and not measured | Fixed earlier: only a few requests of a process may have a long one |
| A huge result takes 30 s, since each piece chooses its lines anew | On `spur up`, with a file of 10 MB | Not seen: 1.4 s for 10,000 lines, and 0.8 s for a result that was cut for its size |
| `or_latest` after a rename | `file`, `outline` and `definitions`, also once the name was reused, and once the snapshot had expired | All gave the repository that has the name now |
