# A token that had lost a right made the sync delete repositories

**Found by** a model that tested Spur's assumptions about code hosts.

**How it showed.** Private repositories left the index after a Gitea token was replaced by a public-only one, after a GitHub token lacked one organisation's single sign-on, and after GitLab's Admin Mode was turned on.

**Cause.** Each host shortens its listings with no error, and two short listings counted as proof.

**Fix.** `ConfirmGone` asks for each repository before it is deleted, with or without `--permissions`. A refusal, a failure, or the repository itself keeps it. An organisation that GitHub stops listing must be absent too. The check of rank reads GitHub's mark of a partial list, makes a call that only GitLab's admins may make, and refuses Gitea's restricted admins.

Failing every partial listing was rejected, since a token's user may belong to an organisation that was never mirrored. A lesser token that loses one repository gets the same 404 as after a deletion, and that is still followed. Only Gitea 1.25 was tried for real.

A pass of permissions asks a Gitea the same before it removes readers. A model that attacked the first version found that it asked GitHub too, where one repository that had moved behind another organisation's single sign-on failed every pass.

**Test.** `TestARepositoryThatHasMovedOutOfTheTokensReachStopsNoRemoval`, `TestAGiteaTokenThatLosesARightDeletesNothing`, `TestAnOrganisationThatTheTokenHasLostHasNotGone`, `TestAnAdminsTokenWithoutAdminModeListsNoWholeGitLab`, `TestOnlyTheHostsAnswerProvesThatARepositoryHasGone`.

**Cost.** One or two requests for each deletion, and one for each check of rank. The repositories of an organisation that the token has left for good need `spur repo delete`.
