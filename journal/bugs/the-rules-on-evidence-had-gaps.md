# The rules on evidence had gaps

**How it showed.** A model that tested [the rules](../evidence-for-readers.md) as a user found these within twenty minutes of their landing. None was in a release. The random test had missed them, since it has no older client, trust or host, and its oracle allows any commit that the clone has had.

| What happened | Cause | Fix | Test |
|---|---|---|---|
| An older `spur push --public` indexed the origin's tip, with a key that the clone had cleaned out. The next push published it | Any ancestor of a branch counted as checked out | A commit with no evidence must be `HEAD`, or its own ref's | `TestACommitWithNoEvidenceWaitsThoughTheClonesUnpushedWorkFollowsIt` |
| Trust opened such a commit, or a fork with another id | The catalog took trust as evidence for whatever was indexed | Only a push or pass brings evidence | `TestTrustOutlastsAClientThatKnowsNothingOfIt` |
| A checkout of main published what a named, local branch had taken out | A branch that the origin never had counted as deleted | The origin's default must contain the indexed commit | `TestReadersOfANamedBranchGetNoOtherThatLacksIt` |
| A ref that was hidden from strangers was deleted | The stranger's listing replaced the login's | Deletion goes by the login's | `TestARefThatIsHiddenFromStrangersIsWithheldAndNotDeleted` |
| One dropped https connection turned a public ssh clone private, or ended its checks for good | Silence counted as a refusal | It is recorded as nothing, and makes an origin that was open stale | `TestAWebServerThatIsSilentNeitherClosesAnSSHCloneNorEndsItsChecks` |
| After `--repo`, a fork that took the URL passed | The first id was asked for with the next new commit | Every check asks while none is stored | `TestAnOriginsIDIsStoredThoughTheCloneHasNoNewCommit` |
| The origin couldn't withdraw a tag or a detached `HEAD` that `--repo` had pushed | Only a branch of the same name showed that the origin had it | Any tracking branch does for a tag, and the default one for `HEAD` | `TestOriginWithdrawsATagOrADetachedHeadThatItHadWhenTheyWereNamed` |
| A job's next `--public` opened a repository whose origin had closed | Publishing forgot that it had | The flag is refused while the origin is closed | `TestAPublicCloneTurnsPrivateWhenItsOriginDoes` |
| A clone that was trusted later kept a purged secret | Only the origin could withdraw it, and it was no longer asked | A trusted clone can | `TestATrustedCloneWithdrawsWhatItsOriginHadVouchedFor` |

A second model then found more. A checkout of another branch also replaced a cleaned main, or a private branch, and now must contain it (`TestNoCheckoutOfAnotherBranchReplacesACleanedCommit`). A `HEAD` in the middle of a rebase vouched for a commit (`TestAHeadInTheMiddleOfARebaseVouchesForNothing`). A refused `--public` left the other readers behind, and now pushes first. A host that drops https was waited for four times in a push, and now once; no test counts that. The rest of its finds are among the known issues.

**Cost.** The readers of a newly shared clone get nothing while it has unpushed commits, where they got the indexed one. Trust needs a push after it. A local tag that `--repo` has pushed on a commit of the origin's is withheld by the next plain push. A host that has no ids, or no web server, is asked at each check.
