# A cluster's processes learnt of its copy's catalog

**Found by** a model that reviewed [the fix in the other direction](a-copys-processes-followed-the-original.md).

**How it showed.** A stopped `spur up` folder was copied, and both ran on one machine. The original's status then listed both catalogs, in 3 of 3 runs. So its gateway could hedge a read to the other history.

**Cause.** Until the copy's catalog took office, it claimed the scrub from the last leader in its log, at the original's address. A leader tells its gateways of each catalog that claims. A relayed write could go the same way.

**Fix.** A catalog calls a leader only once the log has grown since it started. Only a leader of that log can make it grow.

**Test.** `TestACopyWithAStoreOfItsOwnKeepsApartFromTheOriginal`.

**Cost.** A catalog that starts relays nothing until the next entry, which comes within a quarter of a second.
