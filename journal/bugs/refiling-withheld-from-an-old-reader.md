# A refiling withheld a huge repository from a reader who could read all along

**Found by** a model that tested access.

**How it showed.** A reader was added by name, and left her team before the shards had refiled. For those seconds her answers were complete and empty.

**Cause.** Shards still had the files under the team's list, which she no longer had. So she passed for a new reader.

**Fix.** The catalog also judges the old list by her teams just before the refiling. If she had it then, and can read the repository now, shards are lent that list for this repository alone. They take all others of that list out of her masks, and refuse them again before a location is shown.

The catalog could have listed those others as withheld, with no change to shards. They may be 100,000, and one that was missed would leak.

**Test.** `TestARefilingWithholdsNothingFromAReaderWhoHasChangedTeams` and `TestALentListShowsOnlyTheRepositoryThatItIsLentFor`.

**Cost.** It needs format 8. Until the refiling ends, her searches take a step for each file of the old list.
