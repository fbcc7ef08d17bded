# A count of lines held all of a file's matches

**Found by** a model that tested access and the clients.

**How it showed.** MCP's `count` with `lines` took 640 MiB for a CSV file of 40 MB. Four at once ended a gateway.

**Cause.** The client decoded each line of the export whole, and one line has all of a file's matches. `spur count --lines` did the same.

**Fix.** The client counts them as they pass.

**Test.** `TestCountingLinesAllocatesNothingForEach`.

**Cost.** Two more methods in the Go client.
