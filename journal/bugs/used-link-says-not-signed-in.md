# A used link told a signed-in user that they were not

**Found by** a tester of the web page.

**How it showed.** Someone who was signed in followed a link that had been used, and read "You aren't signed in" under their own name.

**Cause.** The page gave the link's refusal the usual title of a 401.

**Fix.** Its title is now "This link didn't sign you in".

**Tests.** The case "a link signs in once" of the page's tests.

**Cost.** None.
