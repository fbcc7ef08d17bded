# The doubt of a sync that was new or behind was lost

**Found by** a model that tested [the sharing of doubts](a-refused-fork-was-forgotten.md) on real processes.

**How it showed.** A sync had new `--data` at each run, as in CI. One run saw the URL absent, and the next gave the private fork that took it to the original's reader. And a run by hand that failed on a weak login, and was repeated with the right one, stopped a healthy sync.

**Cause.** A record that wasn't in step shared no doubt, so that a weak login would stop no other. But it judged that at each pass, and a push that changed nothing put it in step.

**Fix.** Such a record shares a weak doubt, as the commit's first 12 digits, and that stays weak. It binds only records that hadn't pushed by then. An older one goes by what it has seen itself, and its next commit clears the doubt.

| Option | Verdict |
|---|---|
| Bind every record | The first version. One run with a weak login stopped a healthy sync |
| Bind none | The second, which leaked as above |
| Bind all that aren't in step | Not built. A healthy sync is behind after each `--once --repo` |

**Tests.** `TestASyncWithNewDataHeedsTheDoubtOfOneThatWasNotInStep` and `TestAWeakRunAndItsRetryStopNoOtherSync`. `TestASyncThatIsNotInStepWeakensNoDoubt` guards the other kind.

**Cost.** Where every run has new `--data`, one with a weak login stops the mirror until `--repo`. An earlier client can't push while either kind of doubt stands.

**What remains.** An older sync that missed the absence follows the fork. It gets the same inputs as after another's weak login, so `TestAnOlderSyncHeedsTheDoubtOfANewOne` is marked.
