# A query that selected few refs got `too_many_refs`

**Found by** a model that tested the page.

**How it showed.** `ref:v9` selected 40 refs, and was refused for anyone who could read over 10,000.

**Cause.** The limit counted every readable ref that the catalog looked at.

**Fix.** It counts those that the query selects. The work of looking has its own bound.

**Test.** `TestUnreadableRefsChangeNoAnswerAndNoCharge`, whose row for `ref:t1` had asserted the refusal.

**Cost.** Such a query now takes the catalog the work of looking at them all.
