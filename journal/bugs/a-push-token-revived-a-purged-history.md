# A push token revived a purged history

**How it showed.** An independent reading of [histories](../history.md), then a try on real processes. A force-push purged a secret, and its client sent no history, which was therefore withheld. The repository then became public.
A token that can only push read `history_commit`, named it as the base, and sent one line that called it the new commit's parent. An anonymous search then found the secret. It was never released.

**Cause.** The server checks that commits form a chain, but has only the sender's word for each parent. A base thus names content that the sender never sent, which such a token may do nowhere else.

**Fix.** From a rewrite until a history push that began after it, that token gets `"history_commit": ""`, and no other base is taken from it. Clients already do that for a damaged history. A push that is unfinished doesn't count as a rewrite, so an import still goes in parts.

**Cost.** After a force-push, or any push that doesn't vouch for a fast-forward, that token sends the whole history, and so needs a whole clone. The admin's token still sends only what follows the fork.
Checking the ids against git's commit objects would spare that, but ids are any text, and the objects hold the authors and messages that are left out on purpose.

**What remains.** `fast_forward` is the sender's word too. A lie keeps in sight what is in sight, and ends no withholding.

**Test.** `TestPatches/a_push_token_revives_nothing`.
