# A mirror over ssh stayed public when its host closed it

**How it showed.** A public repository was mirrored by its ssh URL. Its host made it private, and the next commits were pushed to the public.

**Cause.** Only http remotes were tried without a login. For ssh and `git://`, having no verdict counted as being open.

**Fix.** An ssh remote counts as closed unless a stranger is seen to reach it on the web. A git daemon is asked in its own protocol.

Marking what sync had opened was the other way. It would have left open what the admin had published while the host was open, which https mirrors close.

**Tests.** `TestWhatSyncOpenedClosesWithItsHostThoughItIsNowReachedBySSH`, `TestTheAdminMayOpenWhatOnlySSHReaches` and `TestWhatADaemonNoLongerExportsTurnsPrivate`.

**Cost.** A public mirror from a host with no web server turns private once. If the admin opens it again, Spur can't see its host close it.
