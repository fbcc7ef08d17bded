# A push ignored `If-Match` and `If-None-Match`

**How it showed.** A full push with `If-None-Match: *` replaced an existing repository's files, with 200. A model that tested the write path found it.

**Cause.** Only settings and teams read those headers.

**Fix.** A push that has one gets 400, with a hint to give `base`.

**Test.** `TestAPushWithAConditionInItsHeadersIsRefused`.

**Cost.** A program that sent them must stop.
