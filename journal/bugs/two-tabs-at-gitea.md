# Of two tabs that signed in at Gitea, one failed

**Found by** a model that compared Spur with the code hosts' source.

**How it showed.** Gitea keeps one nonce for each user and application. The first tab's identity token had the second's, and got 401.

**Cause.** Spur rightly refuses that token. [Dropping the check](leads-on-access-and-mirroring.md) let one sign-in's code complete another.

**Fix.** The refusal stays, and has `begin_again`. The page then begins a new sign-in by itself, up to three times. Gitea knows the user by then, and asks nothing.
At first it did so at once, and a tester showed that three tabs kept colliding. Each try now follows a random pause, of up to 2, 4 and 8 seconds, which makes that unlikely.

**Test.** `TestSignInThroughARealGitea`, `TestAProviderThatAlwaysGivesAnotherNonceIsNotVisitedForEver` and `TestAnotherTabsNonceSignsNoOneInAndAsksForANewSignIn`. They replace a marked test which demanded that the token be accepted.

**Cost.** One more visit to Gitea, and a field of the API's error.
