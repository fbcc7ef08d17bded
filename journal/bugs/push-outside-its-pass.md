# A push of an ended pass could still name readers

**How it showed.** The independent check sent a push with `settings` and the `Spur-Pass` of a pass that a later one had ended. It landed with its readers, where the manual promises 412 for any such write.
`spur sync` sends no such push, so only another program that copies permissions could have met this.

**Cause.** Passes, and settings that ride on a push, were built at the same time. The pass was added where the gateway submits its own commands, and a push is submitted by the ingester.

**Fix.** A push carries its pass into the log, where the fold checks it as for any command.

**Test.** `TestEveryWriteOfAnOlderPassIsRefused`.

**Cost.** None.
