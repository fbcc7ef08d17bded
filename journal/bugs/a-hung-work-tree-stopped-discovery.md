# A work tree in which git hung stopped `spur up` from starting

**How it showed.** Its author had noted it as a limit. With a named pipe as one work tree's index, `spur up` indexed nothing at all. If that began later, it found no new repository.

**Cause.** The search for repositories runs git in each work tree in turn, and waited for every one.

**Fix.** `spur up` waits 10 s for a work tree. Git then goes on in the background, and that tree's last answer stands. A single `spur push` still waits, since it has no later look.

**Test.** `TestAWorkTreeInWhichGitHangsHidesNoOtherRepository`.

**Cost.** Repositories inside a work tree that takes over 10 s to read are indexed after the first pass, and not in it.
