# A sync that was stopped forgot what it had pushed

**Found by** the review of 688d9fc.

**How it showed.** Ctrl-C came after a first push had landed. The line was removed from the list, and the repository stayed public.

**Cause.** The record got its name only after the answer.

**Fix.** The server's list shows which repositories this list pushed. Saving the name earlier would have mended this case alone.

**Tests.** `TestAPassThatIsStoppedAfterItsPushForgetsNothing`.

**Cost.** None beyond that list.
