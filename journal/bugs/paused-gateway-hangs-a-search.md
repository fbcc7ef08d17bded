# A paused gateway hung a search past its timeout

**How it showed.** Found by the review of 688d9fc. It was found by reading: `spur search --timeout` waited for ever on a gateway that was paused.

**Cause.** Only the gateway kept the timeout, and the kernel accepts connections for a paused process.

**Fix.** The Go client gives up on a search or a count that hasn't begun 15 seconds after its timeout, or hasn't ended 3 minutes after it began.

**Test.** `TestASilentGatewayIsGivenUp`.

**Cost.** None.
