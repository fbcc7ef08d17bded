# People whom their host had shut out could still search

**Found by** a model that listed the manual's caveats.

**How it showed.** On mocks. A GitHub organisation demands a second factor, and a member without one keeps every membership. So does a GitLab account that is locked, or whose address isn't confirmed. None can clone, and all could search.

**Cause.** The survey read only memberships and an account's state.

**Fix.** Where GitHub demands a second factor, the survey lists the members who lack one, and takes them from that organisation's grants. GitHub's manual names no period of grace for that.
At GitLab it reads `locked`, and with an admin's token `confirmed_at` and the setting for it, as `GlobalPolicy` does. A locked account keeps its tokens, since any stranger can lock it.
GitLab's demand for a second factor needs no copy: its manual says that tokens go on working.

**Tests.** `TestAMemberWithoutADemandedSecondFactorReadsNothing` and `TestAnAccountThatGitLabBarsFromGitReadsNothing`. No real GitHub or GitLab was tried, and the three days of GitLab's `soft` setting are from memory.

**Cost.** One more request a pass for GitLab, and for each such organisation.
