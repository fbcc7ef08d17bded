package mirror_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/sync/mirror"
	"github.com/spur-search/spur/internal/sync/pushtest"
	"github.com/spur-search/spur/test/knownbug"
)

func eventOf(id int, name, commit string) string {
	return fmt.Sprintf(`{"event_name": %q, "after": %q, "project_id": %d, "path_with_namespace": "o/r"}`, name, commit, id)
}

// withSuccessor has mirrored and shared the repository 2 at o/r, after a push to 1 there and its deletion.
func withSuccessor(t *testing.T) (*world, *mirror.Mirror, pushtest.Dir) {
	w, repo := mirroredWithBranch(t)
	m := w.open()
	w.tell(m, eventOf(1, "push", "first"))
	require.NoError(t, os.RemoveAll(repo.Path))
	w.tell(m, eventOf(1, "project_destroy", ""))
	repo = w.repo("o/r", files{"a": "2"})
	require.NoError(t, m.Once(), w.log())
	w.spur.Share("o/r")
	m.Close()
	return w, w.open(), repo
}

func TestARepeatedWebhookOfAFormerRepositoryStopsNoMirror(t *testing.T) {
	w, m, repo := withSuccessor(t)
	for _, text := range []string{"before its own first webhook", "after that"} {
		w.tell(m, eventOf(1, "push", "first"))
		w.tell(m, eventOf(2, "push", repo.Commit(files{"a": text})))
		require.Equal(t, files{"a": text}, w.spur.Files("o/r"))
	}
}

func TestAFormerRepositoryThatReturnsGetsNoReaders(t *testing.T) {
	w, m, repo := withSuccessor(t)
	w.tell(m, eventOf(2, "push", "first"))
	w.tell(m, eventOf(1, "push", repo.Commit(files{"a": "secret"})))
	require.Error(t, m.Once())
	require.Equal(t, files{"a": "2"}, w.spur.Files("o/r"))
}

func TestALateWebhookOfAFormerRepositoryStopsNoMirror(t *testing.T) {
	knownbug.Expect(t, "a webhook that first arrives after another repository has taken its path stops that one's mirror")
	w, m, _ := withSuccessor(t)
	w.tell(m, eventOf(2, "push", "first"))
	w.tell(m, eventOf(1, "push", "never heard of"))
	require.NoError(t, m.Once())
}

func TestARepeatedWebhookVouchesForNoFork(t *testing.T) {
	w, repo := mirroredWithBranch(t)
	m := w.open()
	w.tell(m, eventOf(1, "push", "first"))
	m.Close()
	w.withRefusedFork(repo)
	w.tell(w.open(), eventOf(1, "push", "first"))
	require.Equal(t, files{"a": "1"}, w.spur.Files("o/r"))
}

// withHeardOriginal has refused the commit that came after an absence. Before that, a webhook gave the id 1.
func withHeardOriginal(t *testing.T) (*world, *mirror.Mirror, pushtest.Dir) {
	w, repo := mirroredWithBranch(t)
	m := w.open()
	w.tell(m, eventOf(1, "push", "first"))
	m.Close()
	w.withRefusedFork(repo)
	return w, w.open(), repo
}

func TestAWebhookOfAPushVouchesOnlyForItsOwnCommit(t *testing.T) {
	w, m, repo := withHeardOriginal(t)
	w.tell(m, eventOf(1, "push", repo.Git("rev-parse", "HEAD~")))
	require.Error(t, m.Once())
	require.Equal(t, files{"a": "1"}, w.spur.Files("o/r"))

	w.answerWith(refusals["401"]) // So the next event comes before any fetch.
	w.tell(m, eventOf(1, "push", repo.Git("rev-parse", "HEAD")))
	w.tell(m, eventOf(1, "push", strings.Repeat("0", 40)))
	w.openHost()
	require.NoError(t, m.Once())
	m.Close()
	w.loseCache()
	repo.Commit(files{"a": "later"})
	w.syncsTo("o/r", files{"a": "later"})
}

func TestALateWebhookThatNamesNoCommitVouchesForNoFork(t *testing.T) {
	knownbug.Expect(t, "a late webhook of the original that names no commit ends the refusal of a fork")
	w, m, _ := withHeardOriginal(t)
	w.tell(m, eventOf(1, "project_update", ""))
	require.Equal(t, files{"a": "1"}, w.spur.Files("o/r"))
}
