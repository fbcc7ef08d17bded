package mirror_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAKnownForkStaysWithheldThroughAFailureOfItsHostsAPI(t *testing.T) {
	w, repo := mirroredWithBranch(t)
	w.serveAPI(givesID(1))
	w.pass()
	w.trust()

	w.serveAPI(givesID(2))
	repo.Commit(files{"key": "the fork's"})
	w.pass()
	w.spur.Share("o/r")
	require.Error(t, w.once())
	require.Contains(t, w.spur.Repo("o/r").SyncError, "another id")
	require.NotContains(t, w.spur.Readable("o/r"), "key")

	w.breakAPI()
	_ = w.once() // It may fail or not.
	w.serveAPI(givesID(2))
	_ = w.once()
	require.NotContains(t, w.spur.Readable("o/r"), "key", "the reader has the fork")
}

func TestTrustCoversAFailureOfTheAPIAgainOnceTheHostHasConfirmedItsID(t *testing.T) {
	w, repo := sharedWithID(t)
	w.trust()
	w.serveAPI(givesID(1000))
	repo.Commit(files{"key": "the fork's"})
	require.Error(t, w.once())
	w.breakAPI()
	require.Error(t, w.once())
	require.NotContains(t, w.spur.Readable("o/r"), "key")

	repo.Git("reset", "--hard", "HEAD~")
	w.giveIDs()
	w.pass()
	w.breakAPI()
	repo.Commit(files{"a": "2"})
	w.syncsTo("o/r", files{"a": "2"})
}
