# After the lease had ended, nobody could sign out

**How it showed.** Found by a model that tested the web page of fed33ff0 in a browser. After a reload with the lease on permissions ended, the page had no **Sign out**, and `/signin` had no form.

**Cause.** Both waited for the server to say whose the session was, and it answered 503.

**Fix.** A stored session gets its **Sign out** whatever the server says. The form asks as a visitor if the session can't be checked.

**Test.** `TestNothingPrivateOutlastsASession`, with a session that can't be checked. A proxy gives the 503, and no real lease ends.

**Cost.** None.
