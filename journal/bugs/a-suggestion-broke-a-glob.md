# A suggestion broke a glob that had a space

**Found by** a model that followed the manual as a new user.

**How it showed.** `repo:shop/{pay-api, pay-web}` got the suggestion `org:shop pay-web}`.

**Cause.** The rule for names saw only the part before the space.

**Fix.** It removes such spaces first.

**Test.** The table of advice.

**Cost.** None.
