# A proxy's own 200 passed for Spur's

**Found by** the review of 688d9fc.

**How it showed.** With a maintenance page in front of Spur, `token revoke`, `repo delete` and four more commands exited with 0.

**Cause.** The client ignored the body of a write's answer, and took any JSON object or any file's body for a read's.

**Fix.** Every answer is decoded, and must have a field of its type. A deletion, a revocation and a drain, which answered `{}`, now say what they did. A tester of this fix then got a page with a `version` of its own through, so a version must be a number, and a push's answer must name its commit. A file must come with its `Spur-Blob` header. A header on all answers would have been simpler, but a gateway of an earlier release and some proxies would then fail every call.

**Tests.** `TestAProxysOwnAnswerFailsEveryCall`.

**Cost.** The client holds an answer's bytes while it decodes them.
