# A public mirror had branches that need a login

**Found by** a model that tested mirroring.

**How it showed.** A host hid `security/fix` from strangers. The sync's git had a cookie, and `--public --branch '*'` published the branch.

**Cause.** A stranger asked only whether a git server answers. The refs came from a listing with the login.

**Fix.** The stranger lists the refs too (`forge.OpenRefs`). A public repository gets only those, and loses any that turn hidden. A hidden default branch closes it. Names are compared, since a busy branch moves between two listings. Git itself can't make that listing: it finds logins in many places.

**Tests.** `TestAPublicMirrorGetsOnlyAStrangersRefs` and `TestWhatAHostComesToHideLeavesThePublic`.

**Cost.** Two more requests in each pass for each remote that anyone can fetch.
