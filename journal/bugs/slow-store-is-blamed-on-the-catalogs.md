# A slow store got pushes refused, and the catalogs were blamed

**How it showed.** A tester of the core gave each request to the store 3 to 9 seconds. Eight pushes of ten got 503, where the last release took them, and the error said `this catalog is not the leader`.

**Cause.** The leader [checks the marker, the push's objects and the marker again](leader-on-a-copy-of-the-store.md), one after another. Those three requests and the gateway's own look for the marker all came out of the 15 seconds that a gateway has for finding a leader.
The start of a term had the same fault: a dozen requests in 30 seconds. So a cluster that was restarted on such a store took no push at all.

**Fix.** The checks are as they were, and each wait has its own limit.

- The leader waits 14 seconds for any one answer of its store, and then says that the store is at fault. It tries a store that fails for as long.
- After 3 seconds it answers that it is still checking, and goes on. The caller sends the same command again, with a new 15 seconds, and joins that check. A check that nobody has joined for 6 seconds is ended and forgotten.
- Only a call that is under way queues its command, so a push whose caller has left is dropped as before. Fences and the object horizon are judged when the command is folded, and the push's pin holds until it is answered.
- The start of a term has 14 seconds for each of its requests, in one sum.

A tester of this fix found three faults in it. A leader that had lost etcd made one slow check after another, and so held a push for 100 seconds and blamed the store. One whose log stands still no longer says that it is checking.
A store that failed after 13 seconds was given a whole second attempt, so the refusal took 25. And a push landed 20 seconds after its admin token was withdrawn. The gateway now looks at the token each second, and abandons the push.

| Option | Why not |
|---|---|
| Only say that the store is slow, after 14 seconds in all | It was the first fix. Pushes were still refused, and half of the errors still blamed the catalogs, since the gateway's 15 seconds had begun sooner |
| Give a push more time | One without a leader would wait as long |
| Wait for as long as a leader answers a pin | A catalog that only stands in answers those too |
| Let an earlier check of the marker stand for the first | That let a push into a store that was swapped and swapped back |
| Two rounds, each with the marker and the objects side by side | Twice the requests for a large checkpoint, and that store would still fail half of the time |

These are from `spur up` with three catalogs, and a proxy that delays each request before one endpoint of a Garage. Pushes had one small file.

| | 688d9fc | Before the fix | After it |
|---|---|---|---|
| Requests take 3 to 9 s | 10 of 10 land, in 4 to 9 s | 0 of 10 | 10 of 10, in 23 to 34 s |
| Requests take 9 s | 4 of 4, in 9 s | 0 of 4 | 4 of 4, in 54 s |
| Restarted while they take 3 to 9 s, the first push lands after | 20 s | not in 240 s | 98 s |
| The store is silent: a 503 that names it | 20 s | 20 s | 20 s |
| The leader is paused: the push lands in | 1.4 s | 1.6 s | 1.5 s |
| All catalogs are paused: `no catalog answered` | 15 s | 15 s | 15 s |

With three endpoints behind such proxies, the same pushes landed in 23 to 47 s and in 55 to 59 s.

**Tests.** `TestAPushLandsThoughEachRequestToTheStoreTakesSeconds` and the others in the catalog's `checks_test.go`, `TestAPushOutwaitsTheLeadersChecksOfASlowStore`, `TestAPushWhoseTokenIsWithdrawn…` and `TestACommandWaitsOnlySoLongForAMarker`.

**Cost.** Each check takes a goroutine and a few timers. On a slow store a push still takes up to six times as long as in 688d9fc. A push that other writes keep overtaking tries for 100 seconds, where it had 15.
