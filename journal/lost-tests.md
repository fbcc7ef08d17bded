# What became of 25 tests

25 test functions of 8a4a678 have no function of the same name at 688d9fc. Each was read and matched with the test that checks the same today, most of those by their names alone. No check was found lost.

| Tests of 8a4a678 | Went in | Today |
|---|---|---|
| `TestABriefJobGoesBeforeLongOnes`, `TestOwnersShareCoresEqually`, `TestLongWorkLeavesHalfTheCoresToAnotherSearcher` | c4c7a15 | `TestAllOtherWorkGivesWayToABriefRequestWithinAStep`, and the cases of `TestHowCoresAreDivided`. Leaving half the cores idle was replaced by giving way within a step |
| `TestAPileOfOpenRequestsIsNoFlood`, `TestInOverloadBackgroundWorkWaitsForAPlace` | bc9307f | `TestAPileOfOpenRequestsIsServedAndForgotten`, `TestInOverloadLongStepsKeepToTheirWindow` |
| `TestWhatOthersUseComesOutOfAShare` | 9dd48c6 | A caller no longer waits for a share: `TestACallerOverTheirShareGoesBehindAndDoesNotWait` |
| `TestALoaderReadsABundleOnceForAllRelays`, `TestARelayReadsTheSlicesThatItsProcessesFollow`, `TestLogGoesOnThroughAnotherRelayWhenOnePauses`, `TestAShardProcessThatRelaysIsKilledPausedAndCutOff` | 9cfcfd5 | Gateways feed in place of relays: `TestTicksBringEachProcessItsEntriesAndSlicesFromOneRead`, `TestAFeederReadsTheSlicesThatItsProcessesFollow`, `TestLogGoesOnThroughAnotherFeederWhenOnePauses`, `TestAGatewayThatFeedsIsKilledPausedAndCutOff` |
| `TestNoShardIsMissingWithHalfTheRelaysDead`, `TestPausedRelayCostsOneSearchAHedge`, `TestPausedRelayCarriesOnlyOneSideOfARange` | 9cfcfd5 | `TestNoShardIsMissingWithHalfTheProcessesDead`, `TestAPausedProcessCostsOneSearchAHedge`, `TestGatewaysFeedEvenlyAndTwinsApart` |
| `TestShapeOfAThousandMachines`, `TestAProcessThatIsDownStopsFeedingAndKeepsItsUploads` | 9cfcfd5 | `TestGatewaysFeedEvenlyAndTwinsApart`, `TestAProcessThatIsDownKeepsItsUploads` |
| `TestMembersKnowTheRangesOfAnotherMap`, `TestSmallClusterHasOneRange` | 9cfcfd5 | None: they were of the relays' ranges, which are gone |
| `TestMergeRules`, `TestStoppedShardHoldsUpNoPageAndSaysHowFarItGot` | 9cfcfd5 | Only the gateway merges, in its frontier: `TestWholeScansInterleaveAndTwinsCountOnce`, `TestOnlyAShardThatFallsShortOfThePageIsAskedAgain`, `TestAShardOutOfBudgetGoesOnFromWhereItStopped`, `TestAnExportPassesNoKeyThatAShardHasNotCovered` |
| `TestCandidatesBeyondOneWindow`, `TestWindowsAgreeWithSets`, `TestGarbageStaysWithinTheWindow` | b70e1ca | `TestCandidatesBeyondOneStretch`, `TestListsAgreeWithSets`, `TestGarbageStaysInOrderAndWithinItsRange` |
| `TestDefinedNamesMarkTheirLinesAndCanDisplaceTheLast`, `TestOnlyADefinitionDisplacesTheLastLine` | 28e01f1 | `TestDefinedNamesMarkTheirLinesAndLinesCanBeChosen`, `TestTheBestLinesMustBeShown` |
| `TestAnEstimateHoldsThoughOneFileHasMostCopies` | 75f94e6 | A case of `TestCountsOfCostlyFiles` |

## Two things that the checker lets pass

It excuses what `shards_missing` may hide, even of a push that was called searchable, and it doesn't bound that count from above. It knows nothing of the faults, and a shard may be lost at any time after an answer, so it can't do either soundly.
The fault tests do know. `TestEveryReplicaOfSomeShardsIsDown` requires the exact count in every answer, and that a push which touches those shards isn't called searchable. `TestNoSingleFaultDuringAPushMakesAShardMissing` requires a count of zero.

## Two leniencies that an audit named

The tests of upgrades and moves passed any page that ended with `budget`. They now fail on one that had 5 s, as half of the load's searches do.

The checker lets a repository that only a push has made be empty, or unknown, at a snapshot from just then. That stays. Its caller may read it now, any file or commit there still breaks a rule, and the manual has promised the empty answer since a release.
