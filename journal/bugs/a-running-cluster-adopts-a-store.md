# `spur adopt-store` took the folder of a cluster that was running

**Found by** reading, and then shown with real processes.

**How it showed.** With `--data` and a new `--store`, it succeeded beside a running `spur up`. That went on acknowledging pushes into the old store. Its next start was on the empty one, and it refused the old one from then on, so only the shards' disks had those pushes.

**Cause.** It changed the folder's settings without the lock that `spur up`, `spur machine` and `spur recover` take.

**Fix.** It takes that lock. With `--store` alone it has no folder to ask, and changes no settings.

**Test.** `TestAClusterThatRunsAdoptsNoStore`.

**Cost.** The refusal takes 3 seconds.
