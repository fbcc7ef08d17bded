# -o printed a piece of a match as if it were whole

**Found by** a tester of the clients.

**How it showed.** On a line of over 1,024 bytes, `-o '/token_\d{6}/'` printed `token_0000`.

**Cause.** The answer's window ended inside the match, and only whole lines were given the mark of a cut.

**Fix.** A match that reaches the end of a cut line ends with `…`. The answer doesn't say whether it went on.

**Tests.** `TestOnlyMatchesMarksOneThatTheLinesEndMayHaveCut`.

**Cost.** None.
