# MCP read another ref

**Found by** a model that tested clients.

**How it showed.** `ref` read the former default branch, or a tag of that branch's name.

**Cause.** The name came from the newest push, and was tried only after all refs.

**Fix.** It is the indexed commit's, and is a ref like any other. It wasn't timed.

**Tests.** `TestTheDefaultBranchHasTheNameOfItsCommitAtTheSnapshot`, `TestTheDefaultBranchIsARefLikeAnyOther`.
