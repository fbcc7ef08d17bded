# One failed call to the host's API opened a trusted mirror's known fork

**How it showed.** A model that tested trust had a fork take a trusted mirror's URL. Passes withheld it, until one got 502 from the API. The reader then had the fork for good.

**Cause.** Trust covers a host that gives no answer, and nothing stored that its last answer was another id.

**Fix.** The origin's `doubted` stores that, until the host confirms the stored id again or the admin names the repository.
Ending the trust was tried first. It was shorter, but only the admin should give or end trust, and the random test of mirrors said so.

**Cost.** One write when the id changes, and a question to the host in each pass while it differs.

**Tests.** `TestAKnownForkStaysWithheldThroughAFailureOfItsHostsAPI` and `TestTrustCoversAFailureOfTheAPIAgainOnceTheHostHasConfirmedItsID`.
