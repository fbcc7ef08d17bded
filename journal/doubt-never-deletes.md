# Doubt never deletes

**Problem.** The client deleted refs one by one, before its push, whenever a sign of the same project was missing. And it took a commit for the project's own whenever a sign of a fork was missing.

**Decision.** A source is proved the same project, proved another, or neither (`kinship`). Refs go in the write that brings other code. A work tree's commit needs evidence from its own remote or its reflog (`provenance`).

| Option | Against it |
|---|---|
| Delete refs when a `PATCH` changes the source | An older client sends that when its machine is renamed. A refusal neither leaks nor deletes |
| A new code for full shards | `too_large` is promised there, so it gains `Retry-After` |
| Ask the remote which commits it has | A push would need the network and a login |
| Tell bare repositories by their birth too | A host that moves to a new disk would have every mirror refused |

**What failed.** Asking for the reflog everywhere refused a work tree with no remote once its reflog had expired. One that has never fetched or been cloned now needs none. No cost was measured.
