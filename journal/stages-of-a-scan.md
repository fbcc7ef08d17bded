# Stages of a scan: a first attempt

`index/scan` has one large `request`, whose methods share the shard being read, the account that work goes on, and one error. That makes each change for speed hard to reason about.

Two commits hold an attempt, and the one after them reverts both.

| Commit | What it does | Why it is out |
|---|---|---|
| a17e618 | Never walks all of a caller's private files, since a sight already narrows the private partitions | It fails `TestAPageStopsEarlyAmongFilesThatWereOncePrivate`. So the walk still serves a case, which the guess behind this change had missed |
| 64ef678 | Passes those three as arguments, and makes verifying, ranking, auditing and describing types of their own | It lies on the first, and no comparison of its answers or its speed is on record |

On the full shard, in three alternating runs, the first took an ordinary query from 1.28, 1.31 and 1.33 ms to 1.18, 1.15 and 1.19, and its p99 from 11 ms to 7.5, with equal answers. The large reader gained nothing clear.
The failure is probably because partitions that hold public and private files lost their tighter bounds, so keeping the walk for those alone may mend it.

The second changes 37 files at once. Smaller steps, each landed by itself, would have saved some of it. Audits remain in both, so whether they can go is still unknown.
