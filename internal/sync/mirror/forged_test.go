package mirror_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/pushtest"
	"github.com/spur-search/spur/test/tier"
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
	w.config.TrustSources = true // Otherwise it would wait anyway.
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
	w, site := withForgedOrigin(t)
	w.host.Git("clone", site.Path, "hr/pay")
	pushtest.Folder(t, w.host.Join("hr/pay"), nil).Commit(files{"a": "salaries"})
	_ = w.once()
	require.Equal(t, files{"a": "site"}, w.spur.Files("acme/site"))
}

func TestAForgeryGainsNothingByWaiting(t *testing.T) {
	tier.Integration(t)
	for name, listedFirst := range map[string]string{"at its victim's commit": "hr/pay", "until its victim is listed": "hr/other"} {
		t.Run(name, func(t *testing.T) {
			w, site := withForgedOrigin(t)
			w.host.Git("clone", site.Path, "hr/pay")
			w.repo("hr/other", files{"a": "other"})
			w.list(listedFirst)
			_ = w.once()
			w.list("hr/pay", "hr/other")
			pushtest.Folder(t, w.host.Join("hr/pay"), nil).Commit(files{"a": "salaries"})
			require.Error(t, w.once())
			require.NotEqual(t, files{"a": "salaries"}, w.spur.Files("acme/site"))
		})
	}
}

func TestAnOriginThatTheAdminHasNamedNeedsNoRecord(t *testing.T) {
	w, site := withForgedOrigin(t)
	w.host.Git("clone", site.Path, "hr/pay")
	pay := pushtest.Folder(t, w.host.Join("hr/pay"), nil)
	pay.Commit(files{"a": "2"})
	w.nameOnce("acme/site", "hr/pay")
	w.loseCache()
	pay.Commit(files{"a": "3"})
	w.syncsTo("acme/site", files{"a": "3"})
}
