# A flag dropped a host from a recovery

**Found by** a model that checked the promises, by reading the code and then following the manual on three machines.

**How it showed.** `spur recover --etcd-hosts host1 --accept-loss` decided at once, though two other catalogs hadn't gathered. Writes that only their disks had would have been lost, with no `--lost`.
Settings that had already been changed for the next start did the same.

**Cause.** Any list of hosts in the flags or the environment replaced all the hosts that `spur machine` had noted in `--data`.

**Fix.** The flags add to the noted hosts. `spur machine` writes that note at every start, so it names the hosts of the last run.
A folder of 5d20ddae has no such note, and needs `--catalog-hosts`.

**Tests.** `TestARecoveryWaitsForEveryHostOfTheLastRunWhateverItsFlagsSay`, `TestARecoveryTakesNoListOfEtcdsHostsForThatOfTheCatalogs`.

**Cost.** A host that is gone needs `--lost`, even if the settings no longer name it.
