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

The lease had saved [0.15 to 0.7 ms of CPU a search](begin-read.md). Searches still began at the leader, [until later](searches-off-the-leader.md).

## Writes

A command carries the epoch at which its caller was last seen waiting, and is dropped if its name was written since. That was decided case by case, and 10 of 98 pairs of an abandoned write and a later request went wrong.
Now every 200 and 404 stamps the name, and one function reads the stamps. A push is dropped as settings are, and goes round again with a new epoch and no new upload. Both use `caller.Write`.

| Question | Answer |
|---|---|
| Refuse a push that is older than the last stamp? | No. A harmless repeat would give a long upload a 409 with no rival. |
| Does a push hold off every change of settings? | No. A removal must not wait for a busy repository, and can't undo a push. |
| Does a team's write hold off a push? | No. A fence across names would starve the teams of busy repositories. The manual says "the same name". |
| What if an abandoned rename lands during a later push? | The push used to follow the repository, which is the forbidden order. It gets 409 now. The catalog can't tell that rename from a wanted one, so those cost an upload too. |
| Can a push that has lost to a rival go round without end? | It could, in a stream of pushes. So a push that can only be refused isn't dropped first. |

Logging repeats brought a new danger. Pushes to one repository conflict, which spaces them out, but repeats don't, so every entry may have one, and a deletion or a grant might never get through.
So a repeat stamps the name with the epoch at which it began, and the leader puts repeats last in an entry. `TestAStreamOfRepeatsStarvesNoWrite` sends one every millisecond.
