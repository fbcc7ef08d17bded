# A known caller's refusals filled the audit disk

**Found by** a model that tested sign-in and the audit log.

**How it showed.** Someone off the roster repeated `GET session` with a JWT. Its 401s filled 8 MB in a minute, and everyone's searches got 503.

**Cause.** Routes that serve signing in check no share, and only lines that name no user had another bound.

**Fix.** Past a caller's share, a request that read and changed nothing is counted with the unknown callers', on every route.

**Test.** `TestRefusalsPastACallersShareGetFewLinesAndARevocationGetsOne`.

**Cost.** Such refusals may be only counted, in `skipped`.
