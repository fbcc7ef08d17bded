# A thousand machines of one core

## The question

[Every run at the full width](where-the-time-goes.md) has had eight shard processes on each of 126 machines. Does the design hold on about 950 machines of one core, with one process each?
A search then waits for the slowest of eight times as many machines, no process can borrow a neighbour's core, and a gateway has a thousand peers on the network. One machine can't show any of those.

1. What do the import and the peak take, beside a bare fan-out of empty calls on the same machines?
2. Is a shard missing, or a search given up, when a zone is lost or returns? db019314 and 7c0db0a2 change how a silence is judged, and haven't run at this width.
3. What gives way first at 2,000 searches a second?
