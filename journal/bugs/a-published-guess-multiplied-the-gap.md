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

## Publishing more

**How it showed.** The fix above left a bound that the caller chose. A list is copied only once its reads have earned its length, so each thousand published blocks bought up to four more reads, to be spent where only hidden files lie.

**Fix.** A list that is in over twelve parts of a query is overused. Until it is copied, each part looks for the blocks in sight one by one, and no longer decodes what lies between them. Forgetting a copy doesn't undo that.

These are median gaps of 1,500 turns, in µs, for one gram with 12,000 published blocks and 300 hidden ones. Two wrong guesses differed by under 0.5.

| Terms that read the list | 1 | 12 | 40 | 150 |
|---|---|---|---|---|
| As their first list: before | 0.4 | 5.7 | 12.4 | 11.8 |
| Now | 0.4 | 5.7 | 6.3 | 6.1 |
| As a later list: before | 0.4 | 4.7 | 13.2 | 13.4 |
| Now | 0.3 | 4.6 | 6.7 | 6.9 |

The old plateau rose with what was published. The new one doesn't, but for one more try at a copy with each fourfold.

**Also built.** The commit "Try copying any list that 24 parts of a query share", which the next reverts. It wasn't timed. Three common lists would then fill the 4 MB for copies, and so cheaply make a request forget the guess's copy and read its list anew.

**Test.** `TestPublishingAGuessBuysNoFurtherReadsOfItsHiddenBlocks`. Its counted gap was 43 times one term's, and must now be within 18.

**Cost.** On a full shard, 40 alternations of 16 to 100 names took 3.09 to 3.41 ms each, where they had taken 2.94 to 3.14.
