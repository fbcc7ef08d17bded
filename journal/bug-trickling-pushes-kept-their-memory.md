# Pushes that trickled kept other tokens' pushes out

**How it showed.** Found by [the run of the worst inputs](floods-and-worst-inputs.md). Twelve tokens sent most of 600 pushes of 900 kB, and then ten bytes a second. Another token's push got 429 after 30 s.

**Cause.** A push gave way only after 2 s of silence, and each byte began that anew.

**Fix.** The waits for each 128 KiB of a body count as one.

**Test.** `TestAPushThatTricklesGivesWayAsASilentOneDoes`, and the small pushes in `TestSlowAndSilentClientsHoldUpNoOther`.

**Cost.** An upload of under 64 KiB a second can be broken off, if a token that holds less lacks its room.
