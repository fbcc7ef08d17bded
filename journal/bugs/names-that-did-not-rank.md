# Some names didn't rank

**Found by** a model that tested a shard's engine.

**How it showed.** For `/getX|getY/`, a regex of 17 alternatives, or `/getX\([^\n]*/`, the definition was result 61 of 61 and unmarked. For `größe`, the whole word came after `dateigrößen`, and `Straße` passed for the whole word `Stra`.

**Cause.** Names were read from Go's tree, which makes `get[XY]` of the first. Past 16 spellings all were dropped, and patterns that span lines had none. The index listed only ASCII words.

**Fix.** The regex is parsed with its alternatives kept apart, the first 64 count, and a pattern that spans lines is ranked on the whole text. Segments also list the words that have other letters.

Writing out small classes was the other choice for alternatives, but it can't tell ten alternatives from `\d`. Ranking wide words without lists would have had a common substring, such as two Chinese characters, read every candidate before its first result.

**Tests.** `TestNamesOfAQuery`, `TestAWordHasOneFamilyInAnyCase`, and the shard's random histories.

**Cost.** One more pass over each block when indexing, and a posting for each word beyond ASCII. Twins and pages must agree, so the earlier rules stay for a cluster that hasn't finished its upgrade, and for a cursor from before that. A Latin name that touches Chinese letters is no longer a whole word.
