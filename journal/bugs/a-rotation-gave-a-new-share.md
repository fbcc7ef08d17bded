# Rotating the audit log gave every caller a new share

**Found by** a model that tested [the shares](one-caller-filled-the-audit-log.md).

**How it showed.** A caller took their share, the file was renamed, and they took another of the same disk. With rotation by size, one caller could fill it.

**Cause.** Only the present file counted.

**Fix.** The files beside the log that begin with its name count too. When they shrink, every caller's count shrinks by the same part. Going by the disk's free space instead would let other programs' writes decide.

**Test.** `TestARotationThatFreesNoSpaceGivesNoNewShare`.

**Cost.** A listing of the log's folder each second, and before each refusal. A file that is moved to another folder of the same disk counts as gone, and counts still start again with the gateway.
