# Granting tokens to programs

## The problem

An agent or the command line needed a token that its user had copied by hand into a settings file. MCP's clients can get one by OAuth, if the server says where.

## Whose authorization server

| Option | Why not |
|---|---|
| Point agents at the code host, and accept its tokens | Each search would call the host or trust a cache. A host's token can also write there, and isn't bound to Spur |
| Spur's own, with a table of clients and codes | Anyone may register, so strangers could fill the log |
| **Spur's own, with sealed ids and codes** | Chosen. The only rows are the token and the mark that its code is used |

## Smaller choices

- **A token's audience is its prefix.** A field in the catalog's row would have had to travel back through every answer that checks a token. The row is the hash of the whole text, so `spurmcp_` can't be taken off, and a gateway checks it with no call.
- **Redirects go to loopback unless the admin lists more.** With open registration, a consent page alone would leave all of a user's code one careless click from a stranger.
- **A registration keeps the redirects that are allowed,** and fails only if none is. Refusing the whole would turn away a client that lists a web site beside loopback.
- **A wrong request is shown to the user,** and not sent to the client's redirect as OAuth suggests. The user is the one who can act on the words.
- **A code names the session that consented.** Otherwise a user whose tokens had just been revoked could still redeem one for a minute.
- **There are no refresh tokens.** They would keep a token alive with no visit to the provider.
- **`spur login` saves only a token that reads.** Its server becomes the default, and a `spur push` that was meant for a stopped `spur up` must not land there.

Nothing here is on the path of a search, and nothing was timed.
