# A leader that only its own host could call kept the lead

**How it showed.** A model that tested the operator's promises had a firewall stop all calls into the leader's host. Every push and revocation through the other gateways got 503, with no end.

**Cause.** A leader [gave way](a-cut-off-leader-kept-the-lead.md) only if no gateway at all called it, and the one on its own host still did. No follower could relay to it either.

**Fix.** Each entry says how many gateways its writer hears. A catalog that more keep calling takes over. So does one that as many call, if it can't call the leader itself, but only once a minute.

The first fix had the leader give way once it had lost half of its gateways, or found most machines down. Another tester had a catalog elected with only its port blocked. It had lost no gateway, and every process reported through the one beside it.
The count at first came after 3 seconds, just as such a leader took the processes beyond the firewall for down, and answers then lacked shards. It now comes after 2 (`TestANewLeaderCountsItsGatewaysBeforeItCallsAProcessDown`). That script then passed 6 of 7 runs. In the other, one answer lacked shards before the walled catalog was seen to lead, and that wasn't traced. A sitting leader [had the same race](a-sitting-leader-missed-its-gateways-late.md).

**Test.** `TestALeaderThatOnlyItsOwnHostsGatewayReachesGivesWay` and `TestACatalogThatIsElectedBehindAFirewallGivesWay`.

**Cost.** A field in the log, which counts only after `spur upgrade finish`. At first it was folded in any format, and the rolling upgrade's test found that the two releases' rows then differed. A cut in both directions, with half of the gateways on each side and etcd reached by both, brings two elections a minute. A minority of gateways that can reach the leader by no way still can't write.

**Tried for that minority.** Any catalog that a gateway sought, and that couldn't call the leader, took over once a minute. With three of five gateways walled in, the lead then moved after 7.9 s, and no write failed.
But where two zones were only cut apart, the lead changed twice in 30 s, though relays had kept it still. Each ran once. It was undone, since any gateway beyond a broken link could then bring elections without end (`TestALeaderThatIsWalledInWithMostGatewaysGivesWay`).

**The later fix for that minority.** The gateways behind the firewall can still call out, so the catalog outside can serve them all. Each gateway now tells every catalog twice a second that it can call it.
A catalog takes over if it hasn't reached the leader for 2 s, and both its own seekers and as many gateways as the leader hears have called since. It then hears more than any other could, so the lead stays.

That replaced the rule for a tie, and its two elections a minute. Across a cut in both directions, with half of the gateways on each side and etcd reached by both, the leader's half now keeps the lead, and the other can't write until the cut ends.
The cost is six empty calls a second for each gateway with three catalogs. `TestAFollowerTakesOverOnlyIfItWouldHearMoreGateways` has the cases.
