# An outage of the JWKS signed users out

**How it showed.** A gateway that started while the JWKS was down answered good JWTs with 401, and deleted good cookies.

**Cause.** "The host doesn't publish that key" and "the keys can't be fetched" were one answer.

**Fix.** A key is unknown only if the last fetch succeeded and is recent. Otherwise the answer is 503, which clears no cookie. That also covers an outage of over 16 minutes, and a new key that another gateway saw before the outage.

**Test.** `TestNoOneIsSignedOutWhileTheKeysCantBeFetched`.

**Cost.** During an outage a forged JWT gets 503 too. A key that is used within 10 seconds of being published can still get 401, since unknown keys cause only one fetch in that time.
