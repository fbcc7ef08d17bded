# A silent connection held up an etcd member's stop

**Found by** a tester of [another fix](an-etcd-member-crashed-as-it-stopped.md). 688d9fc has it too.

**How it showed.** One connection to the client port never began its handshake, as with a check of ports. `spur up` then took 15 seconds to stop, since it had to kill the member, and a member by itself still ran after 40.

**Cause.** gRPC's `Stop` waits for handshakes, and gives each two minutes.

**Fix.** A handshake has 8 seconds, as on Spur's other ports.

**Test.** `TestAMemberClosesAConnectionThatNeverSpeaks`.

**Cost.** Such a connection can still delay a stop by those 8 seconds.
