# Tool calls took gigabytes

**How it showed.** One request of 24 kB to `/mcp`, a batch of 150 searches, took a gateway past 2 GB. So did the same searches sent apart. The review of 688d9fc found it.

**Cause.** Each call read and decoded a page of up to 32 MiB, to show 60 kB of it. Nothing counted that memory, or the calls in progress.

**Fix.** A page for a tool call is full at 512 KiB, and has a cursor like any full page. Each request reserves 4 MiB. A batch may hold 16 messages, and runs one at a time.
Decoding the large page as a stream was the other way. It would have left the shards making 32 MiB for nothing.

**Test.** `TestAToolCallReadsOnlyASmallPage`, and `TestToolCallsAtOnceEachActForTheirOwnCaller`, since the requests now share one server.

**Cost.** With much context, an answer may name fewer files than before. A gateway works on 64 tool calls at once, and on 32 of one caller.

A tester of this fix got a batch of 1,500 past the limit with one byte after it: the count then decoded nothing, and the SDK ran the first value. A body that isn't one JSON value now gets 400.
