# A view of a replaced commit didn't say so

**Found by** a model that used the web page.

**How it showed.** After a secret was rebased away, more results, Back and a linked file showed it for the snapshot's five minutes, as if it were current. A watch's page never showed a new event.

**Cause.** A list kept its first page's lag. A file or a folder never asked for the newest commit. A watch's events were loaded once.

**Fix.** A list has its last page's lag. A file or a folder that came by a link's snapshot asks for the newest commit once it is shown, and says if that is another. A watch's page asks again every five seconds while it is in sight.

**Test.** `TestPage/older_views_say_so` and `TestPage/watches`. `TestFollowingCode` expected no notice on going back to a replaced commit, and now expects this one.

**Cost.** One request for each such view. A list of results is told of a newer push only after ten seconds, as the API's lag is.
