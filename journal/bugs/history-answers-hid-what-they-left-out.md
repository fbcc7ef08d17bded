# A search for a secret was empty and complete, though it left out repositories

**How it showed.** A model that followed the manual as a new user searched an organisation of which only some repositories had a history. A trend ended at 0, MCP said "Complete answer", and the command exited as for "never committed", even if nothing was searched. A plain folder with the setting on left every such search partial instead, and a commit of forty zeros hid a withheld one.

**Cause.** No answer counted repositories without a history. A blank branch was told by its id alone.

**Fix.** Answers have `with_history` and `without_history`, and every client shows the second. With no history in scope, the command exits with 2. The catalog counts repositories and histories in memory, by owner and reader list, and subtracts. A plain folder counts as having none.

**Test.** `TestPatches/what_was_not_searched`, `TestPatches/a_branch_with_no_commit`, `TestEveryClientSaysWhichRepositoriesHaveNoHistory`, `TestPage/history`.

**Cost.** A search of history takes a step for each of its caller's reader lists. A catalog has 8 bytes for each list and 16 for each owner, and reads its table of words twice as it starts.
