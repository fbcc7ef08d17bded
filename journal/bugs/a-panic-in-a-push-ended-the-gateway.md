# A panic in a push's work would have ended the gateway

**How it showed.** No input that panics is known. A model that reviewed the code found it.

**Cause.** `net/http` recovers only a handler's own goroutine, and a push is read, parsed and stored on others.

**Fix.** Those go through `panics.Catch`, which logs the cause and fails the request.

**Test.** `TestAPanicInReadingALargePushFailsOnlyThatPush`.

**Cost.** A panic in storing a shared bundle fails each push that is in it.
