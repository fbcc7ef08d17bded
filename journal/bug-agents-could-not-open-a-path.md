# An agent couldn't open a path that isn't UTF-8

**Found by** the review of 688d9fc.

**How it showed.** MCP's `search` and `list_folder` gave such a path with U+FFFD, and `read_file` didn't find it.

**Cause.** They printed the readable form, and JSON can't carry the bytes.

**Fix.** They print each such byte as `\xe9`, which `read_file` and `list_folder` take. A path whose escapes would give valid UTF-8 is taken as it stands.

**Tests.** `TestAPathThatIsNotUTF8CanBeOpenedAsItIsShown`.

**Cost.** A file with those very four characters in its name can't be opened through MCP.
