# A caller who published a guess could multiply the time that hidden files take

**How it showed.** We were writing down why [the remaining gaps](../sights.md#what-remains) couldn't be magnified, and the argument had a hole. With the guess in 100 readable files and 300 hidden ones,
150 copies of the word took 1.4 ms longer than beside other hidden files. Without the readable ones the gap was under 10 µs. A repeated extension gave 0.9 ms.

**Cause.** A request kept what it had read of a list only if that was at most 32 blocks in each region, or 64 positions in each tier. Every term read a longer one again, with all that was hidden in it. Each test had guessed a word that no readable file had.

The new guesses showed two more. A bitmap was masked before it was decoded only among private blocks, so 3,000 files that had just turned private cost 128 µs.
And only a run's lists that existed were looked up in the request's map, which 150 terms made 5 µs for the extension of one private file.

**Fix.** A request copies what is in sight of a list that it keeps reading: see `segment/copies.go` and `scan/seenlists.go`. All bitmaps are masked first, and a run's lists are remembered by name.

| Also considered | Why not |
|---|---|
| Copy once the stored blocks that were read have paid for it | One hidden block could tip the choice, and the copy would magnify it |
| Copy any list that 20 terms share | A long alternation shares its common trigrams, and would pay milliseconds for each |
| Try at each fourfold of use, whatever size is expected | That was d422ad75. The tries in vain took about 2% of an ordinary query |

**Tests.** `TestACallerWhoPublishesAGuessCannotMultiplyTheWorkOnHiddenFiles` and `TestManyFilesThatWereJustWithdrawnAreNotDecoded` count work. Steps in a run's lists aren't counted, so only `BenchmarkGuesses` shows those two gaps.

**Cost.** Up to 4 MB of copied blocks for a request, and a bit for each of a run's positions for each list that five terms name. Tries are 5% of an ordinary query's profile, but replace samples. Side by side, it took 0.99 to 1.05 times as long as before.
