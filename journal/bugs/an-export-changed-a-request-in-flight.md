# An export changed a request in flight

**How it showed.** It never showed. The review of 688d9fc found by reading that it could crash a gateway.

**Cause.** An export moves its place in a file's locations, in the message that it had just sent. A hedge that had lost might still be encoding that message.

**Fix.** Each fetch sends a copy.

**Test.** `TestAnExportNeverChangesARequestThatItHasSent`.

**Cost.** One small copy for each fetch.
