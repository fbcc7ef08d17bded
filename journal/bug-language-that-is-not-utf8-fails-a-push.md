# A `linguist-language` that wasn't UTF-8 failed the whole push

**Found by** a tester of the clients, by reading.

**Cause.** The value went into the push's JSON as it was, and the server refuses a line that isn't UTF-8.

**Fix.** No language has such a name, so it is left out, as the server ignores any that it doesn't know. The file's other attributes hold.

**Test.** `TestALanguageThatIsNotUTF8IsIgnored`.

**Cost.** None.
