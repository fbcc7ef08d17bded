# One key of an unknown curve stopped all sign-ins

**How it showed.** A model that tried odd inputs had an OIDC provider publish, beside its signing key, one of a curve that Go lacks. Everyone got 401.

**Cause.** The OIDC library refuses the whole set for such a key, unless that names an algorithm.

**Fix.** Identity tokens are checked with the key set that JWTs use, which skips a key that it can't read.

**Cost.** None.

**Tests.** `TestAKeyOfAnUnknownCurveStopsNoSignIn`.
