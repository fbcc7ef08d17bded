# A salvage dropped content that a push named

**How it showed.** Found by the review of 688d9fc. A fork named a live blob by id. The blob's last file was deleted, and a checkpoint lost another segment and was salvaged. The fork's push then had no content.

**Cause.** A salvage drops every location that is dead at its checkpoint, though the horizon hasn't passed it. The next sweep took the content.

**Fix.** A shard drops no content until the horizon has reached the first epoch that it answers for. Keeping the dead locations instead would not have served a shard that has lost them.

**Test.** `TestASalvageKeepsContentThatALaterPushMayName` and `TestWhatASalvageKeptGoesWithTheHorizon`.

**Cost.** Deleted content stays for one more snapshot age after a salvage or a long replay.
