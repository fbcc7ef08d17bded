# Changes of one team overtook each other

**Found by** a model that fixed the starving of the admin.

**How it showed.** Of 1,000 joins at once, 256 got 503 after 15 seconds.

**Cause.** Any write to a team overtook all others in flight, so one landed in each entry.

**Fix.** Only a write that concerned one of its users overtakes a change. A user who is named to no effect gets a stamp too, or an abandoned join could land after its removal. Taking turns would still have taken an entry for each. All 1,000 now land in 0.8 seconds.

**Test.** `TestOnlyAWriteThatConcernsItsUsersOvertakesAChangeOfATeam`.

**Cost.** Two tables in format 6: a row for each team that is patched, and a passing one for each user named to no effect.
