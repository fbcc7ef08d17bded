# Banned members and guests read code

**Found by** a model that tested Spur's assumptions about code hosts.

**How it showed.** A member whom a GitLab group had banned kept reading, and a GitHub guest read internal repositories. With group SAML, members of subgroups weren't admitted.

**Cause.** The hosts list such people as ordinary members, and the mocks shared the mistake.

**Fix.** GitLab's readers must be billable, and identities come from all rows. At GitHub, an internal repository's own list tells guests apart, and a hashed login marks a suspended user. No real GitHub or GitLab was tried.

**Test.** `TestASurveyAdmitsExactlyThoseWhoCanRead` has guests and suspended users. The others have `TestAMemberWhomAGroupHasBannedReadsNothing` and `TestGroupSAMLLinksAGuestWhoseRoleIsInASubgroup`.

**Cost.** One more listing for each top-level group, and at least one for each organisation with internal repositories and no base permission.
