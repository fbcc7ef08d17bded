# A push token starved the admin's change

**Found by** a model that tested the write path.

**How it showed.** Beside a flood of empty changes, making a repository private got 503.

**Cause.** Each write overtakes those in flight, and the losers retried in no order.

**Fix.** Once the admin's write has lost, the leader holds tokens' writes to that name. Taking turns in a gateway wouldn't have covered several gateways.

**Test.** `TestTokensWaitForAnAdminsWriteThatTheyHaveOvertaken`.

**Cost.** A push may wait for 2 s.
