# An agent couldn't open a path that isn't UTF-8

**Found by** the review of 688d9fc.

**How it showed.** MCP's `search` and `list_folder` gave such a path with U+FFFD, and `read_file` didn't find it.

**Cause.** They printed the readable form, and JSON can't carry the bytes.

**Fix.** They print each such byte as `\xe9`, which `read_file` and `list_folder` take. A path whose escapes would give valid UTF-8 is taken as it stands.

**Tests.** `TestAPathThatIsNotUTF8CanBeOpenedAsItIsShown`.

**Cost.** At first, a file with those very four characters in its name couldn't be opened, which a tester of the clients raised. The name is now tried as it is given, and unescaped only if nothing has it. That costs a second request for a path that isn't UTF-8, and of two such twins only the literal one opens. The same test shows it.
