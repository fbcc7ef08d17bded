# A repository was deleted while another source still had it

**Found by** a tester of the clients.

**How it showed.** It was in a list and in an organisation. When its line was removed it was deleted, and came back private.

**Cause.** Each source's record was judged by itself.

**Fix.** One that a target still wants, by its name and place, hasn't left.

**Tests.** `TestWhatAnotherSourceStillHasIsNotWithdrawn`.

**Cost.** None.
