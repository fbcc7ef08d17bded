# A followed link that was pointed away and back ended a division

**Found by** a tester of the clients. It came with [following a folder past a division](up-revives-a-divided-folder.md).

**How it showed.** `spur up` followed a link to a public plain folder. While the link pointed elsewhere, the folder got a clone and a private file, and was divided. When the link came back, that file was published.

**Cause.** A folder counted as followed for as long as the process ran.

**Fix.** It stops counting as soon as a look doesn't reach it. If it returns with no clone, it is pushed again, and is then followed.

**Test.** `TestAFolderIsNotFollowedWhileItsLinkPointsElsewhere`.

**Cost.** One push that changes nothing, when a folder returns. That brings back its repository if the admin had deleted it.
