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
