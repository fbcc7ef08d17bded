# During a move of etcd, the status denied the quorum

**How it showed.** A model that tested growing a cluster found it. It got 503 for 4.6 seconds while searches worked.

**Cause.** It joined the members of both etcds, since one catalog still tried the old one.

**Fix.** It goes by the catalogs that have caught up, if there are any.

**Test.** `TestACatalogThatStillTriesTheOldEtcdCostsNoQuorum`.

**Cost.** None.
