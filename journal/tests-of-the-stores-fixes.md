# Do the tests of the stores' fixes fail without them?

Many fixes to backups, restores and growth got their tests afterwards, and nobody had seen those fail. A model ran the tests that their pages in [bugs](bugs/README.md) name, each once.

| How | Tests | Failed |
|---|---|---|
| On fed33ff0's binary, with `SPUR_TEST_BINARY` | 12 | 11 |
| Copied into fed33ff0's source | 19 | 18 |
| With the fix's deciding line undone, where a test needs code that fed33ff0 lacks | 8 | 8 |

Two passed:

- `TestAPushThatWasPendingAtLostManifestsIsReadAgain` stood for one of the worst bugs, and didn't reach it. Its shard process restarted, found the push published, and took no checkpoint until the push had been given up.
  It now pauses the process, and on fed33ff0 none of its 6 files comes back.
- `TestAFirstBackupThatIsAlwaysCutShortEnds` guards against a mistake of the fix itself, so it should pass there.

`TestAnOutageOfTheStoreGivesNoCheckpointUp` is such a guard too, and wasn't run.
