# An ssh mirror that the admin had opened outlived its host's closing

**Found by** a model that tried the manual's caveats.

**How it showed.** A host gave a repository to anyone by HTTP on an unusual port, and Spur mirrored it by ssh. The admin opened it. The host closed it, and its next commit was public.

**Cause.** It counted as closed before and after, so the admin's choice seemed to override the host.

**Fix.** A public repository whose host can't be checked gets no new commit, as was already so while a remote is down. `--public-unchecked` says that the host doesn't matter.

Trying more protocols can't find every port. Turning it private again would undo the admin's choice.

**Tests.** `TestAPublicMirrorThatCannotBeCheckedGetsNoNewCommit`. `TestTheAdminMayOpenWhatOnlySSHReaches` now gives the flag.

**Cost.** Those who publish mirrors of an ssh-only host must add the flag. Until then the mirrors are stale.
