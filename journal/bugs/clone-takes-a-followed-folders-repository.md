# A clone that took a followed folder's path got its repository

**Found by** a tester of the clients.

**How it showed.** A public plain folder that `spur up` followed was moved away, and a private clone moved to its path. In 5 of 180 swaps the clone became the public repository, with its later commits.

**Cause.** The pass had found a plain folder, and listed it only later. So the clone's files were pushed as the folder's, and in the next pass they proved that the clone was the same.

**Fix.** A folder's listing fails if, once it is made, the folder is a git repository. It begins again if it meets a `.git` in a folder below that it has entered.

**Test.** `TestACloneThatTakesAFoldersPathDuringAPassGetsNoReaders`. The case of a folder below has none, since it lies between two system calls.

**Cost.** None.
