# After a sign-out, Back showed the last user's query

**How it showed.** Found by a tester of the web page. A user searched, loaded another address, and signed out. Back put her query in the box again, with no results.

**Cause.** The browser brought the page back whole, and it began to load again. Meanwhile its check of the session took the query and the owner out of the history's entry. The load then put the query back, but not the owner.
Before the fix of [the cookie](cookie-goes-to-other-ports.md), a message between tabs had made the browser drop such a page.

**Fix.** A page that has been left shows no view any more.

**Test.** `TestPage`: Back to a kept page shows no query.

**Cost.** None.
