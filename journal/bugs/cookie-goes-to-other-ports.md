# Another port of the host got the session

**How it showed.** Found by the review of 688d9fc. A page on another port of 127.0.0.1 called its own `/api/`, and was sent the admin's cookie, which read all private code.

**Cause.** Cookies ignore ports, and the cookie was the whole credential.

**Fix.** A sign-in also gives a random id, whose hash is in the cookie. The page keeps it in `localStorage`, which is per origin, and passes it as `?session=`. The storage's own event now tells other tabs of a change; a separate message could have overtaken the id.

**Test.** `TestACookieAloneReadsNothing`, and `TestPage`: another port gets no session.

**Cost.** Everyone signs in again, and a program that uses the cookie must pass the id. The address of **Raw** works only in that session. Another port can still end a session with its cookie.
