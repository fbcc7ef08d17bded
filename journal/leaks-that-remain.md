# Leaks that remain

Six small leaks were stated as limits. Each was looked at again, for a fix or for the reason that none can work. Only the first was built and timed. The rest is reasoning.

## A list's time tells of hidden names

A list either sorts the caller's repositories or walks all names, and only the walk passes hidden ones. With `limit=1`, anyone who could read five repositories got a walk, and so could time each gap.

Now nobody walks who can read at most 4,000, as many as the longest page sorts anyway. With 4,000, a page of one went from 0.16 ms to 15 ms, on a busy machine.
Sorting for everyone would take minutes among 40 million public repositories. An index by audience and name would end the walk, but it is a new table with a migration, and wasn't built. So this one is still a known issue.

## A host's conditions on a connection

An IP restriction, or a demand for a recent single sign-on, is judged for each request to the host, by its address and its session there. A search makes no such request.
Spur could ask with the user's own token, but the host would see Spur's address, and Spur would then keep a key to everyone's code.
Copying lists of addresses would make a right depend on the request, where every list of readers depends only on the user. A proxy before Spur can apply the same list.

A missing second factor differs: it belongs to the account, and an admin's token can often read it. Gitea's API shows neither that nor a password that must be changed.
For GitHub and GitLab a fix may exist. It depends on periods of grace that no mock of ours could confirm, and a wrong rule would lock rightful readers out, so none was written.

## A search's time tells how common a gram is

[Sights](sights.md#what-remains) has the gaps, the attempts that bounded them, and three designs that would close them at a price.
Hidden and readable files share lists, caches and disks. Time is independent of the hidden ones only if every read is padded to the worst case, or if each list of readers has an index of its own, which would store a shared file once for each.

## A former reader's time, until a huge repository is refiled

Pushes to such a repository [wait for the refiling](deferred-refiling.md). So the files that time tells of are exactly those that this caller could read in full a moment before.
Hiding them at once is the work of the refiling itself, and doing that in one step made shards missing.

## A push token confirms a guess at a whole push

A repeated push must get 200, so that a lost answer can be retried. The same commit with other files must get 400, or a push would be acknowledged and lost. That difference is the confirmation, so no design keeps both promises and hides it.
Answering only the token that sent the push would break a retry after a rotation, and a stolen token is usually that very one. [The room for files](bugs/the-room-for-files-confirmed-a-guess.md) is alike: a full cluster must say so.

## A rollback of every disk

[The bug's page](bugs/rollback-stays-hidden.md) has the attempts. If no running process has a byte from after the revocation, the cluster equals one that was only restarted, and must answer alike.
Refusing push tokens until a shard speaks was built, and broke the promise that pushes need no shard. Not letting an empty disk vouch would lock all users out whenever the shards' caches are lost in a restart, and nothing could then end the wait but an admin's guess.

## A fork that takes a URL unseen

Take two hosts. On one, someone pushes a commit to a repository. On the other, a fork with that same commit replaces it. Git's protocol names refs and objects, and no repository, so both give every request the same bytes.
A sync must follow the first, and so follows the second. Only something outside git can tell them apart.

| Option | Verdict |
|---|---|
| The id in an organisation's listing, or in a webhook | Built. Either stops the fork |
| Ask each URL's host for an id | Not built. It means guessing the host's kind, and sending git's login to an API. It does nothing for ssh or a plain git server, and whoever has such a token can name the organisation |
| Ask for `--repo` at each new commit | That is no mirror |

`TestAForkThatTakesAURLBetweenTwoPassesGetsNoReaders` stays marked.
