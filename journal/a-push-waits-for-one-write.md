# A push waits for one write to the store

## The problem

At the full width, with 15 Garage hosts, 5d20ddae acknowledged a push in 0.94 s at the median and 2.8 s at p99. Storing took 443 ms, and being accepted 745. While a zone was cut off, pushes took 7 to 15 s.

A group of pushes is two objects. Beside those two PUTs it cost the store 38 HEADs, and waited for the slowest in each of three rounds:

- After each PUT, the gateway [looked for the object at all 14 other endpoints](bugs/one-endpoint-serves-another-bucket.md), and waited up to 250 ms beyond the majority.
- The leader [looked for both objects, the marker and the two newest objects](bugs/leader-on-a-copy-of-the-store.md), twice.

More hosts don't share that load. Garage partitions its table of objects by bucket (`partition_key` in its `src/model/s3/object_table.rs`), so every HEAD ends at the same three hosts.

`BenchmarkEndpoints` has real gateways, packers, S3 clients and a real catalog, and 15 simulated endpoints. A PUT takes 70 ms and a HEAD 3. With 13% of the HEADs taking 300 ms, it gave a median of 0.7 s.

## What must be proved

The log must name no object that only a wrong store has. A wrong store may be empty, a copy or a snapshot. It may take the place of the whole store or of some endpoints, for the gateway, the leader or both, at any moment.

Two questions can be put to an endpoint:

- **Look:** does it have the object?
- **Identify:** does it have the marker with its stamps, the archive's newest object, and the last push that the leader found?

The leader used to put each question to any endpoint. So a right endpoint could identify the store while a wrong one showed the object, and that gap was the only reason for the gateway's 14 HEADs.

## The design

The leader makes two inquiries side by side, and each keeps to one endpoint. The first looks and then identifies. The second identifies and then looks. A step begins only when the step before it has ended.

Suppose that an object is only in a wrong store that can be identified as wrong.

1. If the first inquiry passes, its endpoint was wrong at the look and right afterwards.
2. If the second passes, its endpoint was right, and wrong at the look afterwards.
3. So a false pass needs two swaps in opposite directions, within one check. The old check also allowed for one swap only. Nothing is assumed about the time before the check, or about how many endpoints are wrong.

An inquiry whose endpoint fails, falls silent or can't be identified begins anew at another. A denial by an identified endpoint refuses the push.

A snapshot that has the newest objects can't be identified as wrong. For that case the two inquiries use different endpoints, from opposite ends of the list. If they end at the same one, the leader asks all others for the objects, as the gateway used to.
The leader's own write to the archive, once a second, is still looked for at every endpoint. After a denial there, every inquiry fails until the endpoints agree again.

So from format 7 a gateway waits for its PUTs alone. Once a second it looks for an object at all endpoints in the background. That proves nothing about a push. It keeps more code from going astray, and tells the gateway which hosts are silent.
In format 6 the leader may be 5d20ddae's, so the gateway checks each write as before. So does every other writer: the archive, checkpoints, backups and recoveries.

| The wrong endpoints | Before | Now |
|---|---|---|
| Serve an empty bucket, a copy or an older snapshot, and are at most half | Refused | Refused |
| The same, but they are the majority and the right ones are slow | Could pass | Refused |
| The same, and only the gateway is cut off from the right ones | Could pass for a second | Refused |
| One serves a snapshot that has the newest objects | Refused, if another answers | The same |
| Two or more serve such a snapshot | Refused, if they are at most half | Can pass if they include both of the leader's, until its next write to the archive or the gateway's next sample |

The last row is the price. It lies within the stated limit, that a snapshot which lacks only the last 2 s may pass. Also, a push that is refused before the gateway's sample leaves its objects in the wrong bucket.
The gateway used to delete them. It can't do so later, since the endpoint that denies an object may be the wrong one, and the push may have been acknowledged.

## Options

| Option | Verdict |
|---|---|
| No round at the leader | A gateway on a snapshot sees nothing wrong. Someone on the real store must look after the PUT |
| One round, with the previous check standing for the first | The store can be swapped between a marker's answer and a look that runs beside it. And a wrong store can come and go between two pushes |
| Identify beside the log's append | The log would then name an object that the store lacks, though the push got no answer |
| Look, identify, look, at one endpoint | It is as safe, with 7 HEADs in place of 10, but has three round trips |
| Check only a group's newest object | Its two PUTs may go through different endpoints |
| The gateway asks one or two other endpoints | [Tried before](packers.md): a few wrong ones vouch for each other. It also keeps a round trip |
| Prove each endpoint once a second, and no object | An endpoint can turn wrong between two proofs. It is kept only as the sample |
| The leader asks a majority, in the gateway's place | That saves a round trip, and no request |
| Hedge the leader's HEADs at three times their median | Built. The hedge goes to the same endpoint, and has a budget of a tenth |

The goal of no request after the write is missed: by the first two rows, a look must follow the PUT, and an identification must follow the look.

## Measurements

Each run sends 500 pushes a second for 10 s, on three cores of a busy Intel Xeon VM. Cells are the p50 / p99 of the acknowledgement, in ms. These rows are single runs, and each adds one change to the row above:

| Change | Quiet | Slow HEADs | Stalling endpoints | Slow HEADs and a lost zone |
|---|---|---|---|---|
| None | 178 / 257 | 694 / 1,074 | 587 / 992 | 736 / 12,019 |
| A request gets past several silent hosts | | | | 728 / 1,323 |
| Inquiries, and no wait at the gateway | 167 / 246 | 434 / 804 | 205 / 548 | 441 / 987 |
| The leader's HEADs are hedged early | | 204 / 665 | | |

The inquiries alone gain nothing, and the gateway can't skip its check without them, so they are one row. These are the ranges of three alternate runs of 18e20bab9 and fb9d9e6de, with two benchmarks side by side:

| The store | p50 before | After | p99 before | After | Failed, of 5,000 |
|---|---|---|---|---|---|
| Is quiet | 178 to 187 | 168 to 174 | 259 to 274 | 246 to 255 | |
| Takes 300 ms for 13% of HEADs | 698 to 712 | 204 to 238 | 1,075 to 1,085 | 663 to 753 | |
| Has each endpoint stall for 300 ms, 13% of the time | 619 to 761 | 206 to 216 | 1,095 to 1,378 | 559 to 660 | |
| Has slow HEADs, and 5 endpoints fall silent | 745 to 763 | 213 to 247 | 11,990 to 12,047 | 985 to 1,476 | Up to 25; then none |
| The same, and the rest then take 500 ms more | 4,337 to 4,447 | 1,943 to 1,948 | 19,469 to 24,826 | 3,787 to 4,414 | 26 to 81; then none |

In the quiet store, the gateways' reads fell from 790 a second to 62, and the leader's stayed near 285. A group now costs about 12 HEADs in place of 38.

The simulated endpoints don't slow each other down, so the table credits nothing to the lighter load. But its slow HEADs are independent, which suits hedges. If Garage's tail comes from its three busy hosts, the hedges will gain less. This has not been run at the full width.

## Wrong guesses

- **That the 7 to 15 s in a lost zone were Garage's timeouts in series.** The benchmark took 12 s with no such timeouts. [The client gave up after two attempts](bugs/a-lost-zone-held-pushes-for-eleven-seconds.md).
- **That the gateway's HEADs only checked the bucket.** They were also how it learnt which hosts answer. So the sample asks all endpoints once a second, and not one endpoint after each write, which costs a packer the same.
- **That two lanes make two witnesses.** If the right endpoint is slow, its inquiry moves to the wrong one. Hence the question to all others when both end at one endpoint.
