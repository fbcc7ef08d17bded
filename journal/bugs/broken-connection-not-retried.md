# Two kinds of broken connection were not retried

**Found by** a tester of the clients.

**How it showed.** While `spur up` restarted its gateway, 8 to 12 of 60 searches ended at once with `server closed idle connection`, and so did a hook's push, at its question for missing blobs. A search whose answer broke in the middle was never repeated.

**Cause.** The supervisor holds the port, and accepts and closes. If the client sees that before it has written, `net/http` returns an error that is neither a network error nor an end of file. And an answer's body was read after the loop of tries.

**Fix.** That error counts as a broken connection. It isn't exported, so it is known by its text. An answer that isn't streamed is read inside the loop.

**Tests.** `TestAConnectionThatClosesBeforeTheRequestIsSentCountsAsBroken` gets the error from the real transport, so it also fails if Go changes the text. `TestRepeatsOnlyWhatIsSafe` has an answer that is cut off.

**Cost.** None.
