# An escaped slash kept its backslash in quoted text

**Found by** the review of 688d9fc.

**How it showed.** `/\Qapi\/v1\E/` missed `api/v1`, and found `api\/v1`.

**Cause.** The escape was left to Go's parser, which takes all text between `\Q` and `\E` as it is.

**Fix.** It is resolved there before parsing.

**Tests.** `TestAnEscapedSlashIsASlashInQuotedText`.

**Cost.** None.
