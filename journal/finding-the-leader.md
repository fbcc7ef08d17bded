# Late writes and the followers

## The problem

With 32 real gateways and a slow store, each follower catalog served 5,900 calls a second. A write that had waited 400 ms for the leader tried the next catalog, which refused at once, and then the next after 50 ms, for as long as it waited.

## Options

| Option | Verdict |
|---|---|
| Double each write's pause after a refusal | Not built. The calls still grow with the writes that wait, and a lone write finds a new leader later |
| No hedge while the leader answers any call | Not built. A leader that has lost etcd goes on answering reports for a while |
| **No hedge while the leader has logged a write in the last 400 ms, and one rate for all calls that look for another** | Chosen (1585cebc). Four calls look at their full pace, and the first to find the leader shows the rest |

Reports are exempt. A process has one at a time, and writes wait for them.

## Numbers

These count the followers' refusals in the client's tests, on a virtual clock, for 500 writes a second over 5 s.

| | Before | Now |
|---|---|---|
| Each write takes the leader 1.4 s | 54,842 | under 150 |
| The leader is paused, and another leads 5 s later | 108,551 | under 500 |
| The same, but it is killed | 84,034 | under 500 |

All writes are answered within 400 ms of the election. It hasn't been run against a real slow store.

Each gateway still sends the leader up to 50 reports a second, and follows the log. So a gateway adds that much load, whatever the traffic.
