# One overload controller

## The problem

At the full width, good answers stopped at 680 searches a second and then sank to 440. The median call waited 23 ms outside its handler and 0.2 ms for a core, and admission saw only waits for cores.
It had two throttles on the rate, and a ramp on the searches in flight. The shards' throttle followed the worst of 504 reports, so one sick machine set everyone's rate.

## The design

`admit/intake.go` has one limit on the searches in flight. A search that began as one of n, and was delayed by d, votes for a limit of n × 200 ms / d. The limit is the median of the last 15 votes.
