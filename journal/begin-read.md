# How a search begins: a read of etcd, or a lease

The lease that this page chose [was later removed](order-of-writes-and-reads.md).

## The problem

Begin must see every change of access that was answered, and must never show a repository at an earlier push than any
answer has. The first version read the log's head from etcd for each Begin (concurrent ones shared a read), and called
the catalog again to name the page's repositories. With one client, that was 0.70 ms of CPU in the catalog and 0.41 in
etcd, of 3.6 for the whole query, where the whole system may have 1.5 to 2.

## Options

**Read the head.** Built first; b9b8795 is the last commit with nothing else. It assumes nothing about clocks.

**A lease for every replica, which writers wait out.** Dropped on paper. It keeps revocations safe, but not the second
rule: one replica shows a new commit while another, under its lease, shows the old. So a read must wait whenever an entry
is younger than the lease, and at 500 pushes a second one always is. It would have been quick only in benchmarks without pushes.

**Gateways hold leases, and call nobody.** Dropped on paper. One paused gateway would delay every change of access.

**A lease for the leader alone.** Built in 50c14f2. It needs no new message. The leader is the only writer, and another
replica appends only after it has had the newest entry for 500 ms or more. That entry was written after the leader began
its append, so for 400 ms from that beginning the leader knows the log. During its own next append it doesn't, since a
follower may show that entry first. Then, and on followers, reads go to etcd as before. Clients drift to the leader.

CPU a query in ms, two alternating runs each of `spur-lab bench rate` at 749bff1, with `lease.held` made false for the
first row (32-vCPU Intel Xeon VM, load average 130 to 260):

| | Catalog, one client | etcd, one client | Catalog, full rate | etcd, full rate |
|---|---|---|---|---|
| Read the head | 0.36, 0.48 | 0.34, 0.44 | 0.10, 0.12 | 0.09, 0.10 |
| Leader's lease | 0.15, 0.15 | 0.03, 0.05 | 0.05, 0.06 | 0.01, 0.01 |

The lease stays: it saves 0.5 to 0.7 ms for one client, and 0.15 at full rate, where reads of the head were already
shared. The loser stays too, as the path of followers. So searches need no catalog leader, and losing one costs a 60 ms
hedge; losing etcd's cost at most 612 ms in 15 trials.

## What it assumes

No machine's monotonic clock runs 25% faster than another's. SIGSTOP is harmless, as that clock runs on, and a pause
after the check only delays an answer that was true at the check. The monotonic clock does stop in a suspended machine,
so the wall clock must also agree that the lease is young; a wall clock that jumps can only end a lease. **A VM that is
frozen with both clocks stopped breaks the assumption**, and may give stale reads for the rest of 400 ms after it wakes,
until its next append fails. The tests stall links on a virtual clock and pause real processes. None skews a real clock.

Two things in the election were harmless before and would have been unsafe with leases. A restarted leader succeeded
itself at once, though its forerunner at that address might be alive behind a partition. And a candidate read the newest
entry and its age apart, so it could pair a new entry with an old age.

## Wrong guess: the leader is always current

At full size the lease was down for about 12 ms of every 100, as it was renewed only after the entry was applied. Now it
is renewed when the append returns. Nobody has been answered about that entry yet, so all that Begin needs of it is its
visible epoch, which the lease carries.

## Describe

A cache of names keyed by "nothing has changed" would again have worked only without pushes. Instead Begin lists the
repositories written since that gateway's last Begin, a few at peak, and the gateway drops those. A remembered name
carries its access word, so the second check of access is still made, on the catalog's data. A page of popular
repositories needs no call. A page with one cold repository needs a call for that one, and at full size most will.
