# The link of spur up was the admin token

**How it showed.** Found by the review of 688d9fc. After a sign-out, the link in the browser's history, or in a log of the command's output, could still write.

**Cause.** It held the token itself.

**Fix.** It holds a code, sealed with the token, that only `POST session` takes. The code lasts an hour, and its first use leaves a row in the catalog that refuses the next.

**Test.** `TestALinkOnlySignsInAndOnlyOnce`, and `TestPage`: a link signs in once.

**Cost.** A later sign-in needs the token from its file, which `spur up` names.
