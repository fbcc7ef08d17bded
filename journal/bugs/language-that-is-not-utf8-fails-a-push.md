# A `linguist-language` that wasn't UTF-8 failed the whole push

**Found by** a tester of the clients.

**How it showed.** With such a value in `.gitattributes`, `spur push` exited with 2: "invalid UTF-8 within /attributes/language".

**Cause.** The value went to the JSON encoder as it was.

**Fix.** No language has such a name, so it is left out, as the server ignores any that it doesn't know. The file's other attributes hold.

**Test.** `TestALanguageThatIsNotUTF8IsIgnored`.

**Cost.** None.
