# Pushes that trickled kept other tokens' pushes out

**How it showed.** Found by [the run of the worst inputs](../floods-and-worst-inputs.md). Twelve tokens sent most of 600 pushes of 900 kB, and then ten bytes a second. Another token's push got 429 after 30 s.
With 600 silent pushes of 5 MB, another token's large push got 429 too, and the gateway reached 1.6 GB.

**Cause.** A push gave way only after 2 s of silence, and each byte began that anew. In the memory of large pushes nobody gave way, and a slow one wasn't charged for the chunk that was arriving.

**Fix.** The waits for each 128 KiB of a body count as one. A slow large push is charged 3 MiB more, and gives way to another token's after 15 s.

**Test.** `TestAPushThatTricklesGivesWayAsASilentOneDoes`, `TestStalledLargePushesAreChargedAndGiveWayToAnotherSenders`, and the pushes in `TestSlowAndSilentClientsHoldUpNoOther`.

**Cost.** An upload of under 64 KiB a second can be broken off, if a token that holds less lacks its room. So can a large one that pauses for 15 s, if another token's can't begin beside it.
