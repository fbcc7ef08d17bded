# The audit log had gaps

**Found by** a model that tested sign-in and permissions. The shares' faults were found by reading.

**How it showed.** A take-over, a resize, a drain and a move of etcd had no line, nor had a read of settings if its gateway died. A cookie at `/mcp` was answered as anonymous. A token that got 503 was listed. Floods from a few addresses shut out all anonymous callers, and a push token could take a user's share.

**Cause.** Those routes weren't in the table, the line for settings followed its answer, and a token is made before its line. An address had as large a share as a user.

**Fix.** They have lines, and that for settings comes first. A token is revoked if its request fails. A cookie at `/mcp` gets 401. An address gets a sixteenth of what strangers have left, and push tokens count apart.

A rotation still started the shares again, until [a later fix](a-rotation-gave-a-new-share.md).

**Test.** `TestTakeOversAndChangesOfTheClusterAreAudited`, `TestARepositorysSettingsAreAuditedBeforeTheyAreSent`, `TestATokenThatWasRefusedForTheAuditLogDoesNotExist`, `TestACookieIsNoSignInAtMCP`, `TestFloodsShutOutNoOtherStrangerAndNoNamesake`.

**Cost.** While the log can't be written, users can't read a repository's settings.
