# An affordable query with late hits was refused

**Found by** a model that read the journal's caveats.

**How it showed.** A page that needed half of the caller's share got `too_broad`, if all its hits ranked after the first third.

**Cause.** The search was judged by an estimate after a third of the allowed work, though there was time for more.

**Fix.** It goes on to three quarters, or to its deadline. [Fair refusals](../fair-refusals.md) has the attempt that failed, and what remains.

**Tests.** `TestAPageWhoseHitsComeAfterHalfOfTheLimitIsNotRefused` and `TestAHopelessSearchIsRefusedInTimeHoweverFarItGets`.

**Cost.** On up to a few hundred shards, a hopeless query takes up to 2.25 times the work, and its refusal may come only at the timeout. `TestWhichPagesAreRefused` now allows that.
