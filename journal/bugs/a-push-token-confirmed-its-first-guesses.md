# A push token confirmed its first twenty guesses

**Found by** the model that [bounded the guesses](a-push-token-guessed-without-end.md), which took the rest for a limit.

**How it showed.** A token that can only push sent the last commit again with guessed files. A right guess got 200 and a wrong one 400, twenty times on each gateway.

**Cause.** We had argued that a true repeat must get 200, so that a lost answer can be retried. But only the sender of a push can lose its answer, and nobody else needs the comparison.

**Fix.** A token's push stores eight bytes of a hash of the token and the header's `key` in the commit's digest. Another token, or another key, gets 409 from the header alone.

The first version deleted the count of wrong guesses at once. The checker then caught a 409 in a rolling upgrade: a gateway of 5d20ddae had taken a token's push without a mark, and the repeat came to a new one.
So until `spur upgrade finish`, a push with no mark keeps the old rule and its count (`unmarked.go`). That file goes with the next release.

| Option | Against it |
|---|---|
| A field of `Commit` for the pusher | It changes the fold, so it would wait for `spur upgrade finish` |
| **A part of the digest** | None found. 5d20ddae reads only the digest's first byte and last 32, and its fold compares whole digests |

Reading the code for other comparisons found three more ways to test a guess, which the study's design would have left:

- A token could stall its upload until the true push had landed. The catalog takes an overtaken push with an equal digest for a repeat. The digests now differ.
- A token could push one file of its own, and then "repeat" that commit in full with guesses at the other files. A token's lines are now compared only with its own.
- A full push to a damaged repository was compared with the stored tree. A token's now repairs without that comparison. Refusing it would have stopped hooks from healing, and the token can replace every file anyway.

**Tests.** `TestAPushTokenConfirmsNotEvenItsFirstGuess`, `TestAPushOfItsOwnGivesATokenNoGuessAtTheOtherFiles`, `TestOneTokensPushNeverPassesForAnothersThatOvertookIt`.

**Cost.** Eight bytes in each of a repository's two digests, if a token pushed it. A retry after a token's rotation gets 409, and then reads the acknowledged commit.
5d20ddae refuses unknown fields in a header, so the client sends the push again without its key to such a gateway. If a program repeats a keyed push in the middle of an upgrade, meets such a gateway, and the resend then meets a new one, it gets 409.
