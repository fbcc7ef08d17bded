# Back showed a private query to the next user

**How it showed.** Found by a model that tested the web page of fed33ff0 in a browser. A visitor opened a link to a private query, signed in, and signed out. Back then showed the query and its names, to anyone at that browser.

**Cause.** An entry of the history got an owner only while someone was signed in. The link's entry had none, and so was everyone's.

**Fix.** Every entry is dated when it is first reached, before the server is asked anything. One with no name is dropped once someone has signed out since, or has been replaced by another user. `owners.js` has the whole rule.

**Test.** `TestNothingPrivateOutlastsASession`, in its two cases of a link.

**Cost.** Public searches from before a sign-in are dropped too. The browser's storage holds the user's name until they sign out.
