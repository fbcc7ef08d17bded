# A replaced or emptied member of etcd never joined

**Found by** a model that tested upgrades and restarts, and a model that tested backups and recoveries.

**How it showed.** A host went silent, and its successor's member was still down after five minutes. After a recovery, a member with no data refused its new list of hosts.

**Cause.** The leader posted its snapshot, with no deadline, on a connection that it had kept to the old address. And a folder's identity was recorded before it had any data.

**Fix.** The peer port keeps no idle connection, so each snapshot dials anew. A folder with no data takes any members. A leader no longer hands over for a caller that is no member.

**Tests.** `TestAMemberLetsNoPeerKeepAConnection` and `TestAFolderWithNoDataTakesOtherMembers`.

**Cost.** A TLS handshake for each probe, and for each message while a peer's streams are down.
