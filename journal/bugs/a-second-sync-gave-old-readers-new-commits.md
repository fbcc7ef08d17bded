# A second sync gave a closed repository's new commits to its old readers

**How it showed.** A model that tested syncs and clones ran a sync without `--permissions` beside one with it. Three repositories were closed or transferred, and got a secret. If the second sync had the next pass, the old reader found all three.

**Cause.** Only the sync that copies readers held commits back. The other took away site-wide readers alone, and followed a transfer at once, which hid it from the first.

**Fix.** Before a sync that makes no surveys brings commits, it takes away each copied reader that the host's answer doesn't bear out, and all of them after a change of owner. The sync that copies readers follows a transfer only after its removals.

**Cost.** Those who may still read a transferred repository wait for the next pass of permissions. So does its new name.

**Tests.** `TestASyncThatCopiesNoReadersGivesNoNewCommitToOutdatedOnes`.
