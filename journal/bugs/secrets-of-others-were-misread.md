# Secrets that Spur didn't make were mishandled

**Found by** models that tried the cases of other tools' users, and JWTs.

**How it showed.** A client secret that began with `#` was a comment. An App's key with a byte-order mark was refused. `spur logout` failed for a pasted JWT, and kept it.

**Cause.** Each was treated as one of Spur's own tokens, or read past the common decoder.

**Fix.** If all lines begin with `#`, the client secret is the one with no space after it. The key goes through `secret.Read`. A JWT is forgotten, with a note that it can't be revoked.

**Test.** `TestAPasswordMayBeginAsACommentDoes`, `TestAnAppsKeyMayHaveAByteOrderMark`, `TestLogoutForgetsAJWT`.

**Cost.** None.
