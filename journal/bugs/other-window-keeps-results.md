# A second window kept its results after the token had ended

**How it showed.** Found by a tester of the clients. One window said that the user was signed out. Another, also in sight, went on showing private lines.

**Cause.** Tabs told each other only of a sign-in or a sign-out.

**Fix.** A tab that finds the session ended tells the others too.

**Test.** `TestPage`: a token ends in every tab.

**Cost.** None.
