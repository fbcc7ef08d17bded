# Small faults beside the fixes of hints, names and history

**Found by** a model that tested those fixes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `repo:o/a path:dep` had no hint of the submodule `dep`, nor had an `OR` of paths | The hint needed one path with a folder | With `repo:`, any name will do. Of an `OR`, one path is tried | `TestAnEmptyAnswerTellsOfFoldersThatAreNotSearched` |
| A script `build` was blamed for `path:build/x.go`, beside `tools/build/x.go` | With `repo:`, nothing asked whether the path has files | That is asked before a link is blamed | The same |
| `symbol:` missed the methods of `class A extends F("A")<{…}> {` | The type's braces passed for the body | A header's type arguments are skipped | `testdata/javascript.txt` |
| `uses:` misread Scala's `raw"\$a"`, a regex after `<`, and Vue's `{{a}}` beside `<script src>` | Each lacked a rule | Each has one | `TestUsesFollowTheSpecifications` |
| Once the next user's token ended, Back showed an earlier user's query | An entry was compared only with whoever was signed in | It is compared with the last who signed in | `TestNothingPrivateOutlastsASession` |

**Cost.** One more search after an empty answer with `repo:` and a path of one name. Vue is still told from Svelte by its text. Taking `<script src>` for a sign of it misread Svelte, as a model that tested it found, so that sign is gone.
