# A token that can only push confirmed guesses at a private file

**Found by** the review of 688d9fc.

**How it showed.** The token named one private path 85,000 times in a push, each time by the id of a guess. The 422 listed every wrong guess and left out the right one.
It learned a six-digit secret in five refused pushes. A push under the acknowledged commit told the same by 200 or 400, for one file of the token's choice.

**Cause.** `blob` could name "what that path holds already", and that was checked against the stored tree. So the refusal depended on content that the token had never sent.

**Fix.** For such a token, `references.note` looks only at the push itself. A repeat is compared whole: it is the last push's lines, the whole tree, or no file.
Two smaller differences from the manual went with it. Clearing a source now drops the links, as replacing it does (log format 4). `GET repos/` of another owner gets 403.

**What is left.** The API promises 200 for a repeated push and 400 for that commit with other files. So one request still confirms one guess at a whole push, with all its content.
If the last push had one file, that is a guess at that file. The manual says so.

**Tests.** `TestAPushTokenIsAnsweredAlikeForARightGuessAndAWrongOne`, `TestAPushTokenNamesWhatItHasSentAndRepeatsItsPushes`, and `TestTokens`. The checker no longer excuses a path's own blob.

**Cost.** Such a token uploads a file whose attributes alone have changed. Programs that relied on the old rule need the upgrade step.

It was timed against 688d9fc with other fixes, in [the row for f1c7d51](../cost-of-the-fixes.md).
