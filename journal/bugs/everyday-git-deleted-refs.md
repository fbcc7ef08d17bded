# Everyday git deleted refs

**Found by** a model that tested pushing and mirroring.

**How it showed.** An amend, a new remote, a local fetch, a refusal or a failed push deleted indexed refs.

**Cause.** Each doubt ended in a deletion, made before the push.

**Fix.** Refs go only on proof, with the push. A refused ref keeps its commit.

**Test.** `TestEverydayGitDeletesNoRef`.

**Cost.** Not measured.
