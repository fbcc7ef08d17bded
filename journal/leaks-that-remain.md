# Leaks that remain

These small leaks were each looked at twice, for a fix or for the reason that none can work. [A list's time](bugs/a-long-list-timed-hidden-names.md) was once among them, and so was [a former reader's](bugs/time-told-of-a-repository-before-its-refiling.md).

## A host's conditions on a connection

An IP restriction, or a demand for a recent single sign-on, is judged for each request to the host, by its address and its session there. A search makes no such request.
Spur could ask with the user's own token, but the host would see Spur's address, and Spur would then keep a key to everyone's code.
Copying lists of addresses would make a right depend on the request, where every list of readers depends only on the user. A proxy before Spur can apply the same list.

What belongs to the account [is copied](bugs/a-second-factor-was-not-copied.md), where an API shows it. We compared 14 requests of an admin to a real Gitea 1.25.5, before and after each of these. They listed users and addresses, read settings and permissions, and acted as the account with `sudo`.

| Condition | The account's token | What the admin's API shows |
|---|---|---|
| Its password must be changed | Can't clone | Nothing. The flag can only be written, and `sudo` passes over it |
| The site demands a second factor, which it lacks | Still clones | `sudo` gets 404 for its private repository, so we were wrong that nothing shows it. But Spur gives no more than git does |

So the first can't be copied, and `TestAnAccountThatMustChangeItsPasswordReadsNothing` is marked.

## A search's time tells how common a gram is

[Sights](sights.md#what-remains) has the gaps, the attempts that bounded them, and three designs that would close them at a price.
Hidden and readable files share lists, caches and disks. Time is independent of the hidden ones only if every read is padded to the worst case, or if each list of readers has an index of its own, which would store a shared file once for each.
The microseconds of a hidden copy also come from storing a shared file once.

We built two kinds of padding, and threw both away. These are a stranger's median gaps in `BenchmarkGuesses`, in µs, on a very busy machine.

| Padding, to the longest sparse list | 400 just deleted: one term | 150 terms | 300 turned private, and 100 published: one term |
|---|---|---|---|
| None | 1.3 to 2.1 | 13 to 20 | 4.9 |
| Of each decoding | 3.7 | 19 | Not run |
| Of each sample and copy of a region | 0.02 | -1.3 | 4.2 |

The second closes the simple case, and passes `TestWorkTellsNothingOfHowCommonAHiddenGramIs`. But a caller who publishes the guess gets the gap back, so it is no fix, and the test stays marked.
On a shard of a few thousand files it cost nothing that we could measure: 172 to 174 µs of CPU for an ordinary query, against 174 to 180. The padding grows with the shard, and a larger one wasn't built in time, so 4 ms for a full one is still a calculation.

## A push token confirms a guess at a whole push

This argument was wrong, and the leak [is closed](bugs/a-push-token-confirmed-its-first-guesses.md).

A repeated push must get 200, so that a lost answer can be retried. The same commit with other files must get 400, or a push would be acknowledged and lost. That difference is the confirmation, so no design keeps both promises and hides it.
A bound of no guesses was built and run: it refused a token's true repeat, in `TestAPushTokenNamesWhatItHasSentAndRepeatsItsPushes`.
So the guesses are [bounded](bugs/a-push-token-guessed-without-end.md) instead. Answering only the token that sent the push would break a retry after a rotation, and a stolen token is usually that very one. [The room for files](bugs/the-room-for-files-confirmed-a-guess.md) is alike: a full cluster must say so.

## A rollback of every disk

[The bug's page](bugs/rollback-stays-hidden.md) has the attempts, and [a later one](bugs/revoked-tokens-pushed-to-a-copy.md) the fix for copied files. In each case that is left, all that runs can read is the same as in a harmless case, where a promise demands an answer.

| After a rollback | It equals | Which is promised |
|---|---|---|
| The store keeps its stamps, as a disk's snapshot does, and no shard process with a newer disk is up | A restart with those processes down | A push needs no shard, and searches go on without some |
| The store is a copy, and so are all shards' disks | A stopped cluster that was copied to new disks | Such copies pass for a restart, and a valid token never gets 401 |
| The store is a copy, and all shards' disks are empty | The same, without the caches | An empty disk heals with no one's help |
| The store is a copy, and the only newer disks are in one zone that is down | A moved store, and one lost zone | One lost machine or zone stops no search |

Refusing push tokens in the first case was built, and a tester showed the broken promise. In the second and third, nothing would ever end a wait.
A counter outside the cluster could tell, but it would be one more disk that can be put back, and that every start must reach. Ending all tokens at each full restart would break the promise that a valid token never gets 401.

## A fork that takes a URL unseen

Take two hosts. On one, someone pushes a commit to a repository. On the other, a fork with that same commit replaces it. Git's protocol names refs and objects, and no repository, so both give every request the same bytes.
A sync must follow the first, and so follows the second. Only something outside the history can tell them apart.
We first took that for every fork, and it isn't: [many leave a sign](bugs/a-fork-left-signs-that-went-unread.md). It holds where the original had no pull request's ref, or the fork has half as many, and no pass saw a redirect or an absence.

| Option | Verdict |
|---|---|
| The id in an organisation's listing, or in a webhook | Built. Either stops the fork |
| A redirect that ends, lost refs of pull requests, or a folder's birth | Built |
| Lost refs of GitLab's merge requests | Not built. GitLab removes those by itself once they are closed, so a quiet project would be refused |
| Lost branches or tags | Not built. Owners delete those in bulk, and many forks copy them all |
| Ask each URL's host for an id | [Built for Gitea](bugs/a-gitea-was-not-asked-for-its-id.md). It does nothing for GitHub, GitLab, ssh or a plain git server |
| Ask for `--repo` at each new commit | That is no mirror |

`TestAForkThatTakesAURLBetweenTwoPassesGetsNoReaders` stays marked.
