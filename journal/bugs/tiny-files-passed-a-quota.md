# One push of tiny files passed its quota

**How it showed.** A model that tested storage sent a million empty files with a push token, to disks with 133 MiB of room. The push was taken, the room fell to -114 MiB, and all other owners were refused.

**Cause.** Such a token paid for its paths and content, and nothing for its rows.

**Fix.** Each line pays 128 bytes for its row, as the admin's did. With the factor of three on all bytes, that covers the row and what it adds to [the reserve](../one-account-of-room.md). A date for an absent path pays too, or a refusal would tell which paths exist.

**Cost.** None.

**Tests.** `TestAQuotaCountsARowForEachFileAndEachNewDate`, `TestAQuotaCountsARightGuessAsItDoesAWrongOne`.
