# One principal

## The problem

A gateway kept a request's identity in five places: the credentials for the catalog, three more fields of the call, and a cache
in the admission queue, whose callers were strings such as `pusher:ci`. Reading the code showed three costs:

- A handler that let a push token read its repository did so by overwriting the call's credentials with the admin's. Anything that
  looked at the call afterwards, such as an audit log, would have seen the admin.
- The gateway never held the name of a token's user. Only the queue did, behind a prefix.
- Lines of one caller were made by appending text to that string, so a pusher called `ci PUT (large)` shared a line with `ci`.

Sign-in at a provider would have added a sixth place.

## The choice

`auth.Resolver` turns a request into an `auth.Principal`: a role, a user, and the proof that was shown. `admit.Caller` is a kind, a name and a line.

| Option | Calls to the catalog for a search | Why not |
|---|---|---|
| Resolve fully, asking the catalog each time | 2 | It doubles the catalog's load, and adds a round trip to every search |
| Remember for some seconds that a token works | 1 | A revocation would no longer hold at once |
| **Remember only whose a token is** | 1, and one more for a token's first request | Chosen. It is what the queue's cache did |

So a principal says who is asking, and the search's own call says whether they still may.
A token's first search [no longer costs that call](serial-steps-of-a-search.md). The user's name now travels with the credentials, so the searcher no longer takes the
cache's lock at each step. Nothing was timed.
