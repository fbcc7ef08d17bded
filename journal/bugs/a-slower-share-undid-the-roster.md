# A slower share put a disabled account back on the roster

**Found by** a model that tested syncs' rate limits and shares.

**How it showed.** While one share surveyed the host, another removed a disabled account and admitted a newcomer. The first then undid both. And after an interrupted `spur access reset --share`, a pass that failed gave old rights a new lease.

**Cause.** Each share wrote the roster from its own survey, against a later reading of the roster. A share that the catalog didn't know got a lease as its first pass began, whatever its teams held.

**Fix.** A share also reads the roster before its survey, and keeps the changes that came meanwhile. From format 8, a new share whose teams have members has no lease until a pass has finished.

**Test.** `TestAShareUndoesNoLaterChangeOfTheRoster` and `TestAShareThatBeginsAgainGivesNoLeaseToWhatAResetLeft`.

**Cost.** One more reading of the roster in each share's pass.
