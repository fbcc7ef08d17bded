# After git init, a shared folder kept a deleted secret

**Found by** a model that attacked the earlier fixes.

**How it showed.** A file was deleted from a public plain folder, which then became a git repository. The file stayed public.

**Cause.** The push was refused as a guess, and only plain sources had their old text withdrawn.

**Fix.** Text is withdrawn whenever the indexed commit is a folder's.

**Tests.** `TestOldTextLeavesASharedFolderThatHasBecomeAWorkTree`.

**Cost.** One request every 15 seconds for each source that is refused.
