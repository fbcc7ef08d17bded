# A double click signed the user out, or wiped a new token's secret

**How it showed.** Found by a model that tested the web page of fed33ff0 in a browser. With 50 ms of latency, a double click on **Sign in** ended signed out. One on **Make a token** left a live token whose secret was gone.

**Cause.** The form sent two sign-ins, and the second ended the first's session. Any action on the page of tokens began by clearing the last outcome, even one that then did nothing.

**Fix.** Both forms use one kind of button, which acts once at a time and only on valid fields. A secret stays until the view is left.

**Test.** `TestTheFormSignsInOnce` and `TestANewTokensSecretOutlastsFurtherClicks`.

**Cost.** None.
