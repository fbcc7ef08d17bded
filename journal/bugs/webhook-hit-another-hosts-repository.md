# A webhook hit another code host's repository

**Found by** a model that tested the sync with two real Giteas.

**How it showed.** Two code hosts shared a name, at two ports. An event about one's repository made the other's with that id private, or deleted it.

**Cause.** An id counted if the host's name was the same.

**Fix.** An id alone counts only from the port and prefix that gave it, or else those of the URL. Of two repositories at the event's path, the one at its site is meant.
Comparing with the URL alone would ignore a host that is fetched by ssh, or round its proxy. An ssh mirror whose id an earlier release noted has no site until its next event.

**Test.** `TestAnotherHostUnderTheSameNameHasItsOwnIDs`.

**Cost.** One field in the sync's records.
