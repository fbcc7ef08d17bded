# Try again hid a failed revocation

**How it showed.** Found by a model that tested the web page of fed33ff0 in a browser. A revocation failed offline. **Try again** removed the error, and the token still worked.

**Cause.** A failure's notice loads the view again unless it is told what to repeat, and the writes didn't tell it.

**Fix.** Revoking, making a token, consenting and leaving for the provider each repeat themselves.

**Test.** `TestTryAgainRepeatsARevocation`.

**Cost.** None.
