# A store has an identity

**The problem.** "The store says that it is absent" was enough to give data up for good, and "the store took it" enough to acknowledge a push. Neither asked which store.
[The bug](bugs/process-on-another-store.md) needed only the manual's own steps.

**The choice.** The leader stores a marker with a random name, twice, and logs it. A process finds it before it uploads. A push, a checkpoint and a finding of damage carry its id, and the fold refuses another.
A replica reads the marker again each time that it is about to call something lost. It reads a slice that a feeder calls damaged from its own store, since it can't prove the feeder's.

| Option | Why not |
|---|---|
| Compare the flags | Two names can be one store, and one name two stores in turn |
| A marker named for the history | A copy of the store has it, and the start on an empty bucket keeps the history |
| A new marker for each generation only | A store that is moved needs no recovery, so a gateway that was missed would pass on the old one for good |
| Mark any empty store at start | That is just what a mistyped bucket looks like. It now takes `spur adopt-store` |
| The marker's id in each report of loss | Reports carry the history already, and within one history a proof is at most one attempt old |

A marker for each term has a price: a command that was proved under the last leader is refused once. The process then finds the new marker, and sends it again without a new upload.
After a clean stop no command is taken until the new marker is logged. After a crash, the old one holds until the new leader has stored one, which is a few hundred milliseconds if the store is up.

At first the loss of both copies needed the operator too. But the campaign of damage may remove any two objects, and the rest of that store is plainly the cluster's.
So an archive that runs from the older checkpoint to past the marker counts as well. An emptied store never grows one, since no checkpoint is committed without the marker.

**What a marker can't show.** [A copy that is made within one term](bugs/copy-of-the-store-takes-pushes.md) has the marker until the next, so the leader also looks for each object itself. It knows that [its own store is no copy](bugs/leader-on-a-copy-of-the-store.md) by the time that the store gives for the marker.
