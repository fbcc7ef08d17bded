# An open tab kept private code after its session

**How it showed.** Found by a model that tested the web page of fed33ff0 in a browser. Private code stayed in a tab whose token had expired. So it did after a sign-out in another tab, if this one's check of the session failed once.

**Cause.** The page checked its session only at some event, and took a failed check for no change.

**Fix.** A tab in sight checks after 10 seconds without a request. When the stored session changes, a tab drops its view first, and asks afterwards. A timer for the token's expiry would have missed revocations and the roster.

**Test.** `TestNothingPrivateOutlastsASession`, with an idle tab and with a failing check.

**Cost.** One small request each 10 seconds for each signed-in tab in sight. A tab that is offline keeps its view until it reaches the server.
