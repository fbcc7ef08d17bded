# Another spelling of an argument or an address made sync forget

**Found by** a tester of the clients.

**How it showed.** With the same `--data`, a URL that moved from the command line into a list stayed public after it closed. And once the server had another port, a repository that the admin had deleted came back public.

**Cause.** Records are filed under a hash of the server's address and the argument.

**Fix.** The first no longer depends on records. For the second, each source's folder holds its cluster's id, and `--public` doesn't apply to what another folder of that cluster has had.

**Tests.** `TestWhatTheAdminDeletedIsNotNewUnderAnotherArgument`, `TestAChoiceWhileItWasOpenEndsWhenItCloses`.

**Cost.** One search at each start, to learn the id. Spur keeps nothing of a deleted repository, so with `--data` lost too, it is new.
