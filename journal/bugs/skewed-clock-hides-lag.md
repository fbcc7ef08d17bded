# Lag went unreported after a restart, if clocks differed

**How it showed.** Found by the review of 688d9fc. A push had waited for 90 seconds, and the leader that took it had a clock 2 minutes ahead. A catalog that restarted reported no lag.

**Cause.** A catalog dates the pushes that it didn't see accepted by the leader's stamp, and took one in the future for now.

**Fix.** Each entry says how much time has passed by the leader's monotonic clock, and a push is at least as old as the log has aged since. A stamp from the future counts as late.
The age can still be too low by the time in which no catalog ran, if the clock was ahead by as much: nothing measured that.

**Test.** `TestLagOutlivesARestartWhateverTheLeadersClockSaid` and `TestTheLogAgesAsItsLeadersClocksRun`.

**Cost.** A few bytes in each entry. Log format 4.
