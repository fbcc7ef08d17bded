# Doubt never deletes

**Problem.** The client deleted refs one by one, before its push, whenever a sign of the same project was missing. And it took a commit for the project's own whenever a sign of a fork was missing.

**Decision.** A source is proved the same project, proved another, or neither (`kinship`). Refs go in the write that brings other code. A work tree's commit needs evidence from its own remote or its reflog (`provenance`).

| Option | Against it |
|---|---|
| Delete refs when a `PATCH` changes the source | An older client sends that when its machine is renamed. A refusal neither leaks nor deletes |
| A new code for full shards | `too_large` is promised there, so it gains `Retry-After` |
| Ask the remote which commits it has | A push would need the network and a login. [It was later done](proving-a-commit.md), for pushes that would be refused |
| Tell bare repositories by their birth too | A host that moves to a new disk would have every mirror refused. [It was later done](bugs/copies-of-a-fork-were-published.md), sparing those that arrive unchanged |
| Keep refs through a move in one write | It needs a new field in the log. The files go first, and then the source with its refs. A failure in between leaves the same project's newer files under the old source, and the next push ends the move. [It was later done](bugs/a-move-with-refs-was-two-writes.md) |

**What failed.** Asking for the reflog everywhere refused a work tree with no remote once its reflog had expired. One that has never fetched or been cloned now needs none. No cost was measured.

**The check.** `TestRandomGitLosesNothingLeaksNothingAndHidesNothing` plays 80 steps of real git for each of 12 seeds, against a model of the server. All 12 failed on the first version of these rules: seven by a wrong name of the default branch, three by a copy of a fork's work, one by a lost tag, and one by a difference that wasn't reported.
A run of 70 seeds then found one more: every tag of an untouched clone passed for its remote's, also one that was fetched later with no `FETCH_HEAD` (`TestAForksTagInAFreshCloneIsAGuess`).
