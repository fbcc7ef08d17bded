# A sync forgot that it had refused a fork

**Found by** two models that tested the signs of a fork on real processes.

**How it showed.** A sync refused a private fork that had taken a mirrored URL. The original's readers got it all the same, in three ways: from a sync with new `--data`, from an older record of that URL in the same `--data`, or once a backup with an earlier commit had been restored.

**Cause.** The refusal lived in one record. And that took any other commit on the server for the user's word, also one that a restore had brought back.

**Fix.** The sync notes its doubt in the repository's origin, as `doubted`, which only the admin writes. Every sync obeys that. `--repo` clears it, and so does the record that wrote it, if the sign goes away. The record also keeps the epoch at which its doubt began, and so knows a restore from a push. A restore at another address gives the source a new folder, which inherits the doubt; the first version missed that.

| Option | Verdict |
|---|---|
| Keep the signs themselves in the origin | Not built. It takes a write for each pull request, and an earlier client, which drops a field that it doesn't know, could push to no mirror |
| Use `former`, which needs no new field | Not built. Naming such a repository deletes its refs, and a doubt must delete nothing |
| A flag | Built first. But an old record whose own doubt had ended would clear a later one, so the note holds the commit |

A tester found that the first version froze a healthy sync, after one run by hand with a weak login or with old `--data`. So only a record that has pushed the doubted commit binds every other (`TestASyncThatIsNotInStepStopsNoOther`), and any other's doubt is [weak](a-new-syncs-doubt-was-lost.md). One that was in step, and then loses its right on the host, still stops the others.

**Tests.** `TestARefusedForkStaysRefusedByASyncWithNewData`, `TestASyncWithNewDataKnowsThatAURLWasAbsent`, `TestAnOlderRecordOverrulesNoRefusal` and `TestARestoreOverrulesNoRefusal`. `TestADoubtThatHasEndedStopsNoSyncWithNewData` guards ordinary work.

**Cost.** A write when a doubt begins, and one when it ends. The field needs format 6, so until `spur upgrade finish` only the record has the doubt. An earlier client can't push to a repository while it is doubted. A doubt is still lost if `--data` is, and the cluster also goes back to before it.
