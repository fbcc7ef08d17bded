# A slower pusher cut a finished history back

**How it showed.** A model that tested histories and watches let two pushes of one long history overlap. The slower one's first part removed the rest, and withheld it.

**Cause.** A push named the base to keep, and not the state that it had read.

**Fix.** A push names the `history_chain` that it read, and gets 409 if that has changed. Without one, an unfinished push can't replace a whole history.

**Test.** `TestPatches/a_slower_pusher_cuts_nothing`.

**Cost.** The slower pusher reads again, and finds nothing to do.
