# gh printed part of the matches, and exited with 0

**Found by** models that tested Spur's assumptions about `gh`, and a new user's work.

**How it showed.** With one shard process paused, `gh search code` printed 25 of 60 matches and nothing else. `--repo acme/nope` and `'repo:acme/gh word'` gave an empty success. `type:diff` showed removed lines as present code.

**Cause.** Only `incomplete_results` told of a gap, and `gh` never shows it. Hints and lag had no place at all.

**Fix.** A gap is an error, for every client: 503 if it may pass, and 422 with a query that excludes it if it lasts. No query could exclude an oversized file, so `is:oversized` now names them. An empty answer gets 422 if its names select nothing. Any hint would have been too wide a test for programs, since many are guesses, so only `gh` gets those too. History is refused.

**Test.** `TestAtGitHubsAPIAGapIsAnError`, `TestGitHubsAPISuggestsAQueryWithoutOversizedFiles`, `TestGitHubsAPIRefusesAQueryThatCannotMatch`, and `TestGhSearchesCode` with the real `gh`. `TestGitHubsPages` now expects 503 where it expected the flag.

**Cost.** Availability: one missing shard, or one readable repository that is a minute behind, fails every search of that API whose scope has it. One oversized file does so until the query excludes it.
