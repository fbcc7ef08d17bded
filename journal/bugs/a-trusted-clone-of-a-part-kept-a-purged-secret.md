# A trusted clone of one branch kept a purged secret

**How it showed.** A model that tested trust rewrote the whole history in a `--single-branch` clone. Each push was refused, and the old commit stayed public.

**Cause.** No clone that lacked any part of its origin could report a loss.

**Fix.** One that has the whole indexed branch does. Any other, such as a shallow one, asks its origin whether that lacks the commit too.

**Cost.** A failed push from such a clone may make one listing of its origin.

**Tests.** `TestATrustedCloneOfAPartWithdrawsWhatItHasPurged`, and the random histories of git.
