# After `git remote set-url`, a clone was called up to date

**How it showed.** A model that tested syncs and clones gave a shared clone a new URL, at which a secret was then purged. Readers kept the secret, and nothing said `stale`.

**Cause.** The remote was compared with the recorded one only when `HEAD` had moved.

**Fix.** [A changed origin vouches for nothing](../evidence-for-readers.md), whatever `HEAD` is. The push fails, and asks for `--repo`, and answers say `stale`. The reproducer now accepts `withheld` while it waits for its first grant.

**Cost.** None. The secret stays until then, since the new URL can withdraw nothing either.

**Tests.** `TestACloneWithAnotherOriginIsStaleWhateverItsHead`.
