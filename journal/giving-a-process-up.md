# When a gateway may give a process up

## The problem

[On 498 machines](a-thousand-machines.md#the-second-run), 55 answers lacked shards, nearly all within 3 s of a zone's return and at that zone's gateways. Two earlier fixes had brought
[detours](bugs/a-returning-gateway-lacked-shards.md) and [their exceptions](bugs/a-detour-was-given-up-for-its-own-silence.md), which came to nine conditions. A test of them also failed in 11 of 960 runs.

**The test's failure was no race,** though we had suspected the two times for which a forwarding gateway counted as useless or proven. A trace showed that the useful gateway was never passed over.
A detour waited for 200 ms of silence, and silence is counted only in ticks in which some other process answers. A returning gateway hears a third of them, in a random order, so in a bad order that took 760 ms. Each call then tried the gateways of its own zone for 100 ms each.

**The real run's cause was another,** as far as we can tell without its logs. A gateway that heard the catalog before it reached any gateway of another zone had no detour. It took its own failed dials for evidence.

## The rule

No gateway gives up a process that the catalog hears on its own evidence alone. It first asks the other gateways whether they reach it, in one **inquiry** for each process (`fanout/inquiry.go`). The first that does carries its calls.
A gateway that has lost the log within the last 15 s goes on asking those that it can't reach, for up to 5 s. Until the inquiry ends, the shards are late and not missing.

That replaced the memory of useless and proven gateways, the grace for a link, the guess from other lost links, each request's lists of detoured and unreached peers, and two exceptions in the verdict.

| Not chosen | Why |
|---|---|
| Always wait for the gateways that can't be reached | We built this first. With one gateway dead, a paused pair was late for seconds, where it had been missing at once. A search then takes its whole timeout |
| Give a process up once most gateways agree | It needs no word from the feeder, but has the same cost for a cluster of two gateways. Not built |
| A returning gateway gives up nothing for 15 s | The log is also silent for as long as etcd can't write, while searches go on. A dead pair would then never be missing. Not built |
| Test a detour by a ping through each gateway that says yes | That was in the first version. A full process then got up to 14 pings from each inquiry, and calls waited for its end. Now one ping does, and a call uses its own link meanwhile |
| Count all of a silence | That is right for beginning an inquiry, and is now done. As evidence, it would let a gateway that hears nobody call every shard missing |

## Results

These are on a virtual clock.

| | Before | After |
|---|---|---|
| `TestNoShardIsMissingWhileAZonesLinksReturnOneByOne/links_were_idle`: failures, with four copies on each pair of cores | 11 of 960 | None of 640 |
| 60 searches at a gateway that reaches no other zone for their first 3 s: those with a shard missing, if its dials fail; hang; or its links were idle | 30; 25; 26 | None |

## What it costs, and what is left

- While a returning gateway has no way at all to a replica, its searches wait for one until their timeout, and then say `budget` or get a 503. So some searches that lacked shards are now given up instead.
- A silent pair is missing only after the others' pings, about half a second from the gateway's own. That is no later than before.
- An inquiry can bring a process one ping by a detour, and one from each gateway, which all inquiries there share. Before, each call could.
- Detoured calls still aren't batched.
