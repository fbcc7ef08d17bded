package gitpush_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/gitpush"
	"github.com/spur-search/spur/internal/sync/pushtest"
)

// withSecret has pushed a first commit as o/r, and has made a second. undo goes back, and pushes that.
func withSecret(t *testing.T) (s *pushtest.Server, repo pushtest.Dir, undo func()) {
	s, repo = pushtest.NewServer(t), pushtest.Init(t, t.TempDir())
	good := repo.Commit(files{"a": "1"})
	push(t, s, "o/r", repo.Path)
	repo.Commit(files{"secret": "2"})
	return s, repo, func() {
		repo.Git("reset", "--hard", good)
		push(t, s, "o/r", repo.Path)
	}
}

func TestACommitThatIsUndoneDuringItsUploadDoesNotStay(t *testing.T) {
	s, repo, undo := withSecret(t)
	s.BeforeNextPush(undo)
	result := push(t, s, "o/r", repo.Path)
	require.Equal(t, repo.Git("rev-parse", "HEAD"), result.Commit)
	require.Equal(t, files{"a": "1"}, s.Files("o/r"))
}

func TestAnUnansweredPushIsNotSentAgainAsItWas(t *testing.T) {
	s, repo, undo := withSecret(t)
	pushes := 0
	s.BeforePush = func() { pushes++ }
	s.LoseNext("POST /api/v1/push", undo)
	push(t, s, "o/r", repo.Path)
	require.Equal(t, files{"a": "1"}, s.Files("o/r"))
	require.Equal(t, 2, pushes, "the secret, and its undoing")
}

func TestAnUnansweredOpeningIsNotRepeated(t *testing.T) {
	s, repo, _ := withSecret(t)
	s.LoseNext("PATCH /api/v1/repos/o/r", func() { s.Patch("o/r", api.RepoPatch{Public: new(false)}) })
	_, err := tryPush(t, s, "o/r", repo.Path, gitpush.Options{Public: new(true)})
	require.ErrorContains(t, err, "stays private")
	require.False(t, s.Repo("o/r").Public)
}

func TestANoteThatIsWrittenDuringAnUploadStays(t *testing.T) {
	s, repo, _ := withSecret(t)
	noted := s.Repo("o/r").Origin
	noted.Private = 7
	s.BeforeNextPush(func() { s.Patch("o/r", api.RepoPatch{Origin: &noted}) })
	require.Equal(t, []string{"o/r"}, pushUnnamed(t, s, repo.Path))
	require.Equal(t, files{"a": "1", "secret": "2"}, s.Files("o/r"))
	require.Equal(t, noted, s.Repo("o/r").Origin)
}

func TestAFolderThatGoesBackDuringItsUploadIsPushedAgain(t *testing.T) {
	s, dir := pushtest.NewServer(t), pushtest.Folder(t, t.TempDir(), files{"a": "1"})
	push(t, s, "o/r", dir.Path)
	dir.Write(files{"a": "secret"})
	s.Loses = func(r *http.Request) bool {
		if r.URL.Path == "/api/v1/push" {
			dir.Write(files{"a": "1"})
		}
		return false
	}
	push(t, s, "o/r", dir.Path)
	require.Equal(t, files{"a": "1"}, s.Files("o/r"))
}
