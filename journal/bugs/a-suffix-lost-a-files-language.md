# `Dockerfile.prod` had no language

**Found by** a model that tried inputs from users of other tools.

**How it showed.** `alpine lang:dockerfile` found nothing, and gave no hint.

**Cause.** Linguist knows such files only by their whole names.

**Fix.** A file with no language of its own has that of the well-known name before its suffix. Searches work this out from the path, in the current [edition](../editions.md) only.
Storing the language instead would have changed the file's tier, so every run would need rewriting, with two tiers for each location while twins of two releases serve.

**Test.** `TestHintsAreTrueAndNoMissIsSilent`.

**Cost.** `lang:` of such a language, which includes Ruby and Groovy, also looks at the paths that hold `file`. A variant ranks as a file with no language does, and has no definitions.
