# A graft passed a purge for a fast-forward

**How it showed.** An independent reading of the pusher, then a try on real processes. A branch began anew to drop a secret, and the clone kept the old commits under the new root with `.git/info/grafts`.
The push vouched for a fast-forward, so nothing was withheld. The secret was shown until the new history was searchable, and after that at earlier snapshots. It was never released.

**Cause.** Git was run with `--no-replace-objects`, which doesn't turn grafts off. So every question about a clone's ancestors could get the user's private answer.

**Fix.** No git command of Spur's reads a graft file.

**Cost.** Dates go by a commit's own parents, as they already did beside `git replace`. A clone with grafts may therefore date a file otherwise than its own `git log` does.

**Test.** `TestAGraftDoesNotPassAPurgeForAFastForward`.
