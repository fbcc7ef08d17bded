# A revocation answered 200 and ended nothing

**Found by** the review of 688d9fc.

**How it showed.** `DELETE tokens` with a line end after the token succeeded, and the token went on reading. So did `spur token revoke TOKEN`, which took it for a user.

**Cause.** Signing in trimmed a token and revoking didn't. Nothing said whether anything had ended.

**Fix.** One function hashes tokens. Text that no revocation could end gets 400: an admin token, a JWT, a token in quotes, or a token as a user. The answer counts what ended, and the command fails on 0. The API still answers 200 then, so that a retry is safe.

**Tests.** `TestRevocations`, and `TestARevocationThatEndsNothingFails` for the command.

**Cost.** A script that revokes a user who has no token now sees exit status 2.
