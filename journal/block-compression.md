# Compressing 2 KB blocks

**Problem.** The index takes 0.40 of the content, which leaves under 0.38 for the text. Blocks are too small to repeat
themselves much: plain LZ4-HC gives 0.47. And every candidate must be decompressed, so that is a search's largest cost.
Hardware, corpora and benchmarks are those of [index-layout.md](index-layout.md).

**Options.** A prototype measured these on 2 KB blocks, as a share of the text and MB/s of decompression:

| | zstd | S2 | MinLZ | LZ4 |
|---|---|---|---|---|
| alone | 0.35, 294 | 0.47, 767 | 0.46, 837 | 0.47, 1,284 |
| with a dictionary | 0.30, 365 | 0.38, 410 | | 0.36, 1,062 |

That left zstd and LZ4, each with a dictionary, and both were built. zstd (161e602) is klauspost's at its "better" level,
with the same 62 KB of history and trained entropy tables.

| | zstd | LZ4, library decoder | LZ4, our decoder |
|---|---|---|---|
| text, and all that is stored, of 974 MB | **0.27, 0.69** | 0.33, 0.74 | 0.33, 0.74 |
| indexing with two merges, MB/s (before tuning) | 10 | **23** | **23** |
| first 100, fixed and fresh, µs | 659, 951 | 380, 493 | **228, 335** |
| every file, fixed, ms | 11.0 | 5.1 | **2.8** |
| pages missed with the cap, real | **7.4** | 11.3 | 11.3 |
| pages missed with the cap, 3.8 GB generated | **23** | 32 | 32 |

**Chosen: LZ4.** zstd triples the CPU of a search, and would miss the goal of 14 MB/s for indexing. It does save 30% of the
disk reads under a cap, more than its 8% of bytes suggests. At 0.1 ms a read that is 0.9 ms of waiting saved for about 1 ms of
CPU spent, and cores are what a replica lacks. On much slower disks the choice would turn.

**The decoder.** The library's runs at 660 MB/s on these blocks. Many of their short matches lie in the dictionary, for which
it leaves its fast path, and the processor can't predict which. Ours (6255e80) chooses the source and the length with conditional moves
and copies fixed amounts: 2,120 MB/s (`BenchmarkCodec`). On anything odd it gives up and lets the library decide, so the two
can differ only where ours accepts, and tests and a fuzz target check just that. Its first version gave up on matches that
ended at the dictionary's last byte. That was harmless, but the profile showed the library still there.

**The encoder** takes the longest of four guesses: the last place with the same 4 bytes, and the same 7, in the block and in
the dictionary. On `net/http`:

| Variant | Size | MB/s |
|---|---|---|
| look one byte on for a better match, unless this one has 24 bytes | 0.410 | 89 |
| **unless it has 8** | 0.411 | 99 |
| never | 0.431 | 113 |
| no 7-byte table for the block | 0.417 | 99 |
| no 4-byte table for the dictionary | 0.442 | 96 |
| comparing guesses without branches or bounds checks | 0.410 | 94 |

I expected the last to repeat the decoder's gain. It probably can't because each step waits for a chain of dependent loads,
and 5% doesn't pay for `unsafe`.

**The dictionary** was first 992 passages of 64 bytes from the repositories that we measure on, picked greedily for the 6-byte
strings that they cover. That put other people's code in ours, and flattered the figures. It is now a vocabulary of common terms
of at most 28 bytes, counted in the standard libraries of Go, Java, Python and Perl, Debian's C headers and npm. The frequent
trigrams come from the same code. The 14 repositories went from 0.769 to 0.774 of their size. The figures above are with the first.
