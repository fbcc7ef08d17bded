package mirror_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/pushtest"
	"github.com/spur-search/spur/test/knownbug"
)

// withForgedOrigin returns the source of acme/site, which others read, and whose origin says that the sync pushed it from hr/pay.
// A token that can only push could write that in earlier releases.
func withForgedOrigin(t *testing.T) (*world, pushtest.Dir) {
	w := newWorld(t)
	site := w.repo("acme/site", files{"a": "site"})
	w.list("acme/site")
	w.pass()
	w.spur.Share("acme/site")
	repo, err := w.spur.Client.Repo(t.Context(), "acme/site")
	require.NoError(t, err)
	repo.Origin.Place = strings.Replace(repo.Origin.Place, "acme/site", "hr/pay", 1)
	require.NoError(t, w.spur.Client.PatchRepo(t.Context(), "acme/site", api.RepoPatch{Origin: &repo.Origin}))
	w.loseCache()
	w.list("hr/pay")
	return w, site
}

func TestAStoredForgeryGetsNoFilesOfARepositoryThatIsNewToTheSync(t *testing.T) {
	w, _ := withForgedOrigin(t)
	w.repo("hr/pay", files{"a": "salaries"})
	require.Error(t, w.once())
	require.Equal(t, files{"a": "site"}, w.spur.Files("acme/site"))
}

func TestAStoredForgeryThatNamesACommitOfItsVictimGetsNoFiles(t *testing.T) {
	knownbug.Expect(t, "a forged origin is believed if it came with one of its victim's commits")
	w, site := withForgedOrigin(t)
	w.host.Git("clone", site.Path, "hr/pay")
	pushtest.Folder(t, w.host.Join("hr/pay"), nil).Commit(files{"a": "salaries"})
	_ = w.once()
	require.Equal(t, files{"a": "site"}, w.spur.Files("acme/site"))
}
