# What the review of the clients only read, or saw once

The review of 688d9fc left these without a reproducer. Each now has a test, or a reason.

| Suspicion | Outcome | Test |
|---|---|---|
| MCP can't open a path that isn't UTF-8 | [A bug, fixed](bugs/agents-could-not-open-a-path.md) | `TestAPathThatIsNotUTF8CanBeOpenedAsItIsShown` |
| One path of over 4,096 bytes fails a whole push | No bug. It is a stated limit, and Linux's own. The refusal changes nothing, where leaving the file out would make searches incomplete unsaid | The case "long path" in `ingest/push_test.go` |
| With an unborn `HEAD`, a tag named `HEAD` is indexed, and `refs/original` counts as a branch | [A bug, fixed](bugs/other-refs-taken-for-a-branch.md) | `TestOnlyABranchStandsInForAnUnbornHEAD` |
| One path of `spur up` that can't be listed stops all from being followed | A bug, fixed: that path is passed over until it can be | `TestAPathThatCannotBeListedHidesNoOther` |
| A rename lands unrecorded, the host renames again, and the middle name stays frozen | Ended by [comparing with the server](sync-compares.md) | `TestARenameThatWasNeverRecordedLeavesNoMiddleName` |
| Two hosts under one name share their ids | [A bug, fixed](bugs/two-hosts-share-an-id.md) | `TestTwoHostsUnderOneNameMayShareAnID` |
| `repo create` replaces a repository that was made meanwhile | [A bug, fixed](bugs/create-replaces-settings.md) | `TestRepoCreateReplacesNothingThatWasMadeMeanwhile` |
| Shard processes that run on write checkpoints to the old store | Ended by the proof of the store | `TestAShardProcessOnAnotherStoreGivesNothingUp` |
| The page's box of a suggestion's results is of another commit | A bug, fixed | `TestPage`, "a suggestion is of the same commit" |
| A page on a sibling origin tells 200 from 404 by the cookie | Ended, since a cookie reads only with its session's id. No browser was used for this test | `TestASiblingOriginLearnsNothingOfWhatExists` |
| The only admin token works after it is commented out | [A bug, fixed](bugs/only-admin-token-outlived-its-line.md) | `TestTheOnlyAdminTokenEndsOnceItIsTakenOutOfItsFile` |
| After lost records, a deletion and a rename give a line another's readers | [A bug, fixed](bugs/line-took-readers-after-three-steps.md) | `TestARenameToALinesNameGivesItNoReaders` |
