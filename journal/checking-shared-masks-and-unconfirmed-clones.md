# Checking shared masks and unconfirmed clones

A model that wrote none of the changes after c81d0b10 read them for their assumptions, and tried those on the real programs, on a busy machine.
Aimed cases found two leaks, and the random runs found neither.

## What broke

| Fault | How it was shown | Outcome |
|---|---|---|
| `spur push --repo` also opened a clone's unpushed branch that an earlier push had selected | Two of 22 cases of everyday git, on `spur up` | [Mended](bugs/a-grant-shared-unpushed-commits.md) |
| After its upgrade, `spur up` never marked the private clones that it had pushed before the finish. A grant then shared their unpushed commits for up to 30 s | From 5d20ddae's own binary | Mended with it |
