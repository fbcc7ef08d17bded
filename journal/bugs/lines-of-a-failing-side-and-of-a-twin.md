# A file got the lines of a failing side, or of its twin

**Found by** a model that tested the web page.

**How it showed.** `("zfree(" repo:a/x) OR ("malloc(" repo:b/y)` gave both words' lines in both repositories, and counted 1,265 call sites where there are 841. `symbol:twinfn OR alphaone` gave a text file the definition of its Python twin.

**Cause.** Lines belonged to the blob: every term under no `NOT`, read by the first location's language.

**Fix.** Lines belong to the location. `scan/alternatives.go` leaves out the sides that fail there. `scan/parts.go` groups a result's locations by their lines, and the gateway writes a result for each group.

Lines in each location were the other choice. Every client would have had to learn them, and one that didn't would have stayed wrong. Locations that are read differently but show the same lines, such as `a.js` and `a.ts`, stay one result. That is compared for the first 64 KiB.

**Tests.** `TestLinesOfAlternatives`. The oracle and the shard's model follow the new rule, and the checker now compares the lines of every location, and not only the first.

**Cost.** A query with an `AND` inside an `OR` tests each such side for each location that it shows. Copies that are read differently have their lines found twice. Other queries pay nothing. It waits for `spur upgrade finish`.
