# A filter found more files than its number

**How it showed.** Found by the review of 688d9fc. "JSON 1" found 5 files, and the folder "my dir/ 1" found 2.

**Cause.** Counts go by exact language, and `lang:` includes dialects. A folder that a glob couldn't spell became a substring. A glob also ignores case, so `src/` found `Src/`.

**Fix.** The page adds up a language's dialects, which the server lists for it. Such a folder becomes an anchored regex with exact case.

**Test.** `TestPage`: filters find what they say.

**Cost.** None.
