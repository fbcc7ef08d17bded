# `-repo:` told anyone a purged commit's id

**How it showed.** A model that checked a record of clients' requests under faults found it in `commits`, for a stranger who searched `type:diff -repo:acme/api` after a force-push.

**Cause.** A history was withheld only if it was in scope, and every `repo:` term was described.

**Fix.** A named history that is withheld has no commit, whatever the scope.

**Test.** `TestPatches/a_negated_repo_tells_no_commit`.

**Cost.** One row is read for each `repo:` term.
