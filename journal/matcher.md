# Verifying candidates

**Problem.** A page of results may cost about 1.5 ms of CPU, and an export needs every range of every line. Each shard process
also compiles each query, mostly to find no candidate. The first matcher (43793a8) was Go's `regexp`, line by line. At its
14 to 60 MB/s, a hundred 2 KB blocks take 3 ms or more.

**Options.** MB/s on one core, building every line and range from 2 KB blocks of `net/http`, with case ignored
(`BenchmarkLines`). The second column has the prefilter switched off; the third is `GODEBUG=cpu.avx2=off`.

| Query | `regexp` | Lazy DFAs alone | With a portable prefilter | With AVX2 |
|---|---|---|---|---|
| rare literal | 55 | 356 | 1,004 | 8,822 |
| `return` | 45 | 207 | 461 | 1,504 |
| four identifiers | 14 | 410 | 714 | 5,272 |
| `\w+Error\(` | 27 | 383 | 899 | 4,568 |
| `\d{4}-\d{2}-\d{2}` | 52 | 413 | 784 | 7,736 |
| `\b[0-9a-f]{40}\b` | 60 | 459 | 454 | 493 |

**Chosen.** All three layers.

- One assembly kernel, the nibble shuffle known as Teddy, serves one literal or many, in either case. We had planned a second,
  for a single literal. At 8 GB/s it would save nothing, since blocks decompress at about 1 GB/s.
- The DFA steps over characters, using the program that `regexp/syntax` compiles. A DFA over UTF-8 bytes would be quicker on
  text outside ASCII, but needs its own compiler. We didn't build one.
- A forward DFA keeps threads in priority order and finds the end of Go's leftmost-first match. A backward one finds its start.
  Calling `regexp` on each matching line would be less code, but a 2 MiB line would take 40 ms or more, without a way to stop.
- Programs are compiled at the first candidate line. That is 7 to 20 µs, against 4 to 9 µs for all that comes before.
- Text that holds the Kelvin sign or the long s skips the prefilter, if a needle has `k` or `s`. Those change a match's length.

**Bounds.** A DFA that fills its 512 KiB or so forgets everything and goes on, at the speed of an NFA. So bytes scanned don't
bound time: `a.{500}\d\w` builds a state for each byte. The meter that calls `yield` counts instructions followed and needle
bytes compared as well, and a test stops each kind of search. `MatchPath` has no `yield`; a path's length is its only bound.

**Evidence.** Seeded random regexes and a fuzz target compare every range with `regexp`. Once, 200 realistic queries were
compared too, on 2,001 real files: 22,795 matches, no difference.

**Left slow.** A regex with no literal runs at about 500 MB/s, which is the latency of one table load for each byte.

## Rates at 5cfb6d2

Blocks are searched at these rates, on one core, with case ignored and every line and range built:

| Query | Spur, MB/s | Go's `regexp`, MB/s | Parse, plan and compile |
|---|---|---|---|
| `concatenatedModuleInfo` | 9,700 | 47 | 3 µs |
| `return` | 3,300 | 58 | 2 µs |
| four identifiers joined by `\|` | 7,400 | 21 | 11 µs |
| `/\w+Error\(/` | 5,700 | 28 | 7 µs |
| `/\d{4}-\d{2}-\d{2}/` | 5,400 | 57 | 196 µs |
| `/\b[0-9a-f]{40}\b/` | 630 | 79 | 9 µs |

From `go test -run - -bench . ./internal/search/match`, on the source of `net/http` and a busy 32-vCPU AMD EPYC VM, at 5cfb6d2.
A regex takes another 17 to 47 µs at its first candidate. Without AVX2 the rates were 450 to 1,000 MB/s, on 3d6f28c.
