# A split ended an export whose pin had met an election

**How it showed.** A model that tested the clients found it. The export closed with shards missing, and no cursor.

**Cause.** It tried its pin once.

**Fix.** It tries until the pin is held or refused.

**Test.** `TestALongAnswerTriesItsPinUntilItHoldsIt`.

**Cost.** None.
