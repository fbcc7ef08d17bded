# `spur definitions` succeeded beside a damaged repository

**Found by** a model that tested the clients.

**How it showed.** The damaged repository held the definition. The command printed only the import, named no repository, and exited with 0.

**Cause.** The answer had no names of damaged repositories, and the exit status went by those.

**Fix.** The answer has `damaged`, and the status goes by its reasons.

**Test.** `TestDefinitionsFailsAndNamesADamagedRepository`.

**Cost.** None.
