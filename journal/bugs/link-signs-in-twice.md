# Two uses of a link at one instant both signed in

**How it showed.** The author of [the link's code](link-holds-the-admin-token.md) saw it by reading.

**Cause.** Each use looked for the row that says that the link is used, and wrote it only afterwards.

**Fix.** The command that adds the session takes its id from the link. The log runs an id once, so a later use finds that its own session is absent, and is refused. The fold is unchanged.

**Test.** `TestOfUsesOfALinkAtOneInstantExactlyOneSignsIn`.

**Cost.** Two more calls to the catalog. A link whose use got 503 may count as used.
