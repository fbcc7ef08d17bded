# Reads of a large team had no budget

**How it showed.** Found by [the run of the worst inputs](../floods-and-worst-inputs.md). Fifty reads of a team of 200,000 with names of 36 bytes grew the gateway and the catalog by 700 MB each. Names may be seven times as long.

**Cause.** The door took room for a team's answer only once that was made. A change of over 1,024 members reads the whole team too, and took room only for its own body.

**Fix.** Both take 64 MiB first, in a line for each method. The same run then took 195 and 75 MB.

**Test.** `TestFewRequestsHoldAWholeTeamAtOnce`.

**Cost.** A gateway reads two teams at a time, however small they are.
