# A .gitignore with odd bytes was misread

**Found by** a tester of the clients.

**How it showed.** PowerShell had appended a line of UTF-16 to one, and all its rules were lost. macOS's `Icon\r` rule left out every folder named `Icon`. A rule in Latin-1 matched nothing.

**Cause.** Rules were decoded as a file's text is: a NUL made it binary, invalid bytes were replaced, and every CR ended a line.

**Fix.** Rules stay bytes, as in git. Only UTF-16 is converted, in a whole file or in a part, and only a CR with more text behind it ends a line. `.gitattributes` is read in the same way.

**Tests.** `TestRulesAreReadAsPeopleSaveThem`.

**Cost.** None.
