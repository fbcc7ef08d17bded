# One caller filled the audit log's disk

**How it showed.** A user who could read nothing wrote 67 MB in 20 s. Every read then got 503. A model that tried the manual's stated limits found it.

**Cause.** Only the lines of unknown callers who read nothing were bounded.

**Fix.** A caller whose lines in the present file take a quarter of the space that is still free gets 429, before reading anything. So one caller gets a fifth of an empty disk, and all callers without a token half. Rotating the file starts the counts again. The admin has no share, and revoking one's own tokens gets half a share more.
A limit on the rate would only put off the day, and dropping lines would leave reads unrecorded. Neither was built.

**Test.** `TestOneCallerCannotFillTheAuditLogsDisk` and `TestAnyNumberOfAddressesLeaveRoomForUsers`.

**Cost.** A `stat` for each line, and a `stat` and a `statfs` for each request of a caller with over 32 KB of lines. A restart forgets the counts, and many users together can still fill the disk.
