# Histories that awaited their pushes stopped every search of history

**Found by** a model that tested the catalog at size.

**How it showed.** With 100,000 histories that were on and not yet pushed, each `type:diff` search without `repo:` got 503. Twelve users who followed a watch took four cores of the catalog.

**Cause.** Each such search walked the tables of withheld and trailing histories, and read three more rows for each. Nothing bounded that work.

**Fix.** The catalog keeps those histories in memory, as bitmaps by owner and reader list. A search takes its part of them, and reads the rows of only those that have changed since its snapshot. Shards are told only of withheld histories that have patches. What work remains is charged, and leaves the leader if it is long.

A bound on the walk would have made the 503 a refusal, which no caller could have mended. An index in the rows would have needed a new format, and still a step for each history that is counted.

**Test.** `TestNoRequestOrEntryTakesMoreWorkInACatalogTenTimesAsLarge`, and `TestTheIndexOfAwaitedHistoriesAgreesWithTheirRows`.

**Cost.** A catalog reads four rows for each such history as it starts. If over 1,000 histories in scope have long trailed, `lag` counts them all, but names the furthest among the first 1,000. A history that is withheld and has patches still costs each search a step.
