# After a machine's name changed, a renamed repository was doubled

**Found by** a tester of the clients.

**How it showed.** `spur push --public=false` made a second repository under the old name, and the renamed one stayed public.

**Cause.** A repository under any other name than its path gives was looked for by its exact place, which has the machine's name.

**Fix.** A rename is followed by its [former name](../former-names.md), with the usual proof for another machine. One that `--repo` named has no such trace, and a fork at the same path would pass the proof too. So that push is refused, and told the name.

**Tests.** `TestAMachinesNewNameMakesNoSecondRepository`.

**Cost.** A container that once pushed with `--repo` must go on doing so.
