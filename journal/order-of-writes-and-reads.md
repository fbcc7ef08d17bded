# Every answer has a place in the log

## The problem

The review of 688d9fc found a revoked token that read code, and abandoned writes that landed on top of later ones. Each was a shortcut around the log: a read that didn't wait, an answer
from a follower, and answers that made no entry. Each had been argued safe alone, and a later shortcut had made the argument false.

## Reads

| Option | Outcome |
|---|---|
| Under the lease, wait only for an entry that has a command on tokens | Not built. It leaves the next kind of command to chance. |
| A follower answers only once the log has a later entry | Not built. The hedge is for a leader that is stuck, and such a leader writes no later entry. |
| Keep the lease, and always wait for the fold | Not built. A frozen leader would still answer from it. |
| **No lease: every read asks the witnesses, and waits for the fold** | Chosen. It is the path that followers always took, and it assumes nothing about clocks. |

The lease had saved [0.15 to 0.7 ms of CPU a search](begin-read.md). Searches still begin at the leader, which gets each entry first.
