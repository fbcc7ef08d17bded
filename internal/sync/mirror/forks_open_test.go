package mirror_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/test/knownbug"
)

func TestAKnownForkStaysWithheldThroughAFailureOfItsHostsAPI(t *testing.T) {
	knownbug.Expect(t, "one failed call to the host's API opens a trusted mirror's known fork", "the reader has the fork")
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
