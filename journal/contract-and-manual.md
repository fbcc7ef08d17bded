# Where the API's contract and the manual differed

A model compared the contract that Spur was built to with the manual of fed33ff0, and listed 23 differences. This is what became of each. It was settled by reading, unless a test is named.

| Differences | Outcome |
|---|---|
| `spur move` takes a stop. A repeated push can't be overtaken by an abandoned write | The contract now says the same |
| Every recovery asks first. Past capacity, anyone may get 429 | The manual's rule is the safer, and stands |
| Push tokens write, may name no stored blob, and repeat only their own lines. A `host:` user needs the roster. A repeat gets 503 while nothing can be written | Each follows from a rule of access or durability that the contract has too |
| A first page that names an old snapshot shows old commits | That is what it asks for |
| A count with shards missing has no bounds, and only a whole count lists refs with no match | A bound or a zero would be a guess |
| The timeout doesn't count a client's reading. A gateway with nothing to show answers 503 | An empty page would pass for an answer |
| The case that was typed chooses between lines. A query's whole phrase ranks before a definition of one of its words | The manual refines the contract's order, and is what the product does |
| `too_many_refs` also bounds the work of choosing refs. A shard has at most three replicas | Limits that the manual states, and the contract lacks |
| A webhook hides or deletes a repository at once. A 429 has no audit line. Addresses always pass as `Host` | The contract's sentences are about permissions, refusals of access, and names |
| `uses:` misread JSX | A bug, which is fixed. It still finds nothing outside its languages |
| `too_broad` for an affordable query | A bug, which is [partly fixed](fair-refusals.md) |
| A loss of data, or a rename, ends a cursor or a snapshot early | The first is [open](bugs/cursor-ends-early-after-a-loss.md). For the second, the query's name would mean another repository |
| A power cut can undo Garage's last write | A limit of that store, which the manual states |
