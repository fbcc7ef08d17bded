# A replica that came back whole healed nothing

**How it showed.** Found by the review of 688d9fc. One replica was away past `--rebuild-after`, its twin lost its disk, and the checkpoint had a bad bit. The first came back with every byte, and the repository stayed damaged.

**Cause.** Only a client's full push ended damage.

**Fix.** Gateways send that push themselves, from the tree, with every file named by its id. It takes the path of any push, so it is refused if content is missing or the commit has moved on. Its commit says that it is a refill, or a client's push that overlapped it would get 409 with no rival.
Its lookups go to every replica, and take in the folders that were set aside. A replica borrows from those, and one that lacks the content takes a checkpoint of the one that has it, as it would for a bad bundle.
A replica that the log no longer reaches is now set aside too, if a loss has been logged since.

The first attempt only repeated ordinary lookups, and was slow or failed in 4 of 6 runs. They avoid a replica that has just been silent, and the process had often set its folder aside as it came back.
Sending the content instead can't work: a shard keeps decoded text, and nothing of a binary file.

The content of later pushes of changes was at first still dropped. [It is now kept](a-failing-bundle-keeps-shards-missing.md).
A process that no longer holds the shard isn't asked, so an operator must move its folder.

**Test.** `TestAReplicaThatReturnsHealsWhatWasGivenUp`, `TestALostPushIsMadeAgainIfOtherRepositoriesHaveItsContent` and the three `TestARefill…`.

**Cost.** Each gateway asks for the status about every 5 s. Log format 4.
