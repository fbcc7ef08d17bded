# Surveys believed a 404, and failed on ordinary changes

**Found by** a model that tested sign-in and permissions, and another that tested Spur's assumptions about code hosts.

**How it showed.** A proxy's 404s stripped readers. A deleted organisation, a growing Gitea or its wrong counts of teams failed every pass.

**Cause.** A 404 counted as a deletion, and any change of a total as an error.

**Fix.** A part has gone only if a later listing lacks it. A named organisation is a part, also one in which a GitHub App is no longer installed. Totals may grow, and teams are paged to the end.

**Test.** `TestAProxys404StripsNoReader`, `TestADeletedOrganisationStopsNoRemovalElsewhere`, `TestAnOrganisationThatAnAppHasLostIsOnlyAPartThatFails`, `TestAHostThatGrowsDuringEachListingFailsNoPass`, `TestAWrongCountOfATeamFailsNoPass`.

**Cost.** One more request for each listing of a Gitea team.
