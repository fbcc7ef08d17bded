package forge

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/sync/forge/forgetest"
)

func TestProjectsThatAreReadInBatchesAdmitExactlyThoseWhoCanRead(t *testing.T) {
	size := forgetest.Size{Users: 200, Groups: 7, Repos: 250}
	answering := func(pathEnd string, status int, body string) func(http.ResponseWriter, *http.Request) bool {
		return func(w http.ResponseWriter, r *http.Request) bool {
			if !strings.HasSuffix(r.URL.Path, pathEnd) {
				return false
			}
			w.WriteHeader(status)
			_, _ = w.Write([]byte(body))
			return true
		}
	}
	var hasRows atomic.Bool
	renaming := func(w http.ResponseWriter, r *http.Request) bool {
		if isQuery := strings.HasSuffix(r.URL.Path, "/graphql"); isQuery || strings.HasSuffix(r.URL.Path, "/projects") {
			hasRows.Store(isQuery)
		}
		return hasRows.Load() && answering("/pending_members", http.StatusOK, `[{"username": "renamed"}]`)(w, r)
	}
	var renames atomic.Int64
	alwaysRenaming := func(w http.ResponseWriter, r *http.Request) bool {
		return answering("/pending_members", http.StatusOK, fmt.Sprintf(`[{"username": "renamed%d"}]`, renames.Add(1)))(w, r)
	}
	for name, c := range map[string]struct {
		trouble  func(http.ResponseWriter, *http.Request) bool
		pageSize int
	}{
		"nothing fails":              {},
		"rows take several pages":    {pageSize: 1},
		"GraphQL is refused":         {trouble: answering("/graphql", http.StatusForbidden, "{}")},
		"GraphQL lacks projects":     {trouble: answering("/graphql", http.StatusOK, `{"data": {"projects": {"nodes": []}}}`)},
		"GraphQL fails in part":      {trouble: answering("/graphql", http.StatusOK, `{"data": {"projects": null}, "errors": [{"path": ["projects"]}]}`)},
		"those who wait are renamed": {trouble: renaming},
		"no list has a row's name":   {trouble: alwaysRenaming},
		"the waiting list is shut":   {trouble: answering("/pending_members", http.StatusNotFound, "{}")},
	} {
		for _, isAdmin := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				lab := forgetest.RandomGitLab(seeded(1), size)
				lab.IsAdmin, lab.Trouble, lab.PageSize = isAdmin, c.trouble, c.pageSize
				for i := 1; i < size.Users; i++ {
					lab.Users[i].IsLocked, lab.Users[i].IsBanned = i%7 == 0, !isAdmin && i%11 == 0
				}
				survey := mustSurvey(t, hostOf(t, lab, nil, ""))
				require.Empty(t, survey.Failed, name)
				for repo := int64(1); repo <= int64(size.Repos); repo++ {
					for user := int64(1); user <= int64(size.Users); user++ {
						if lab.CanRead(user, repo) != survey.admits(user, repo) {
							t.Fatalf("%s, as an admin %t: user %d, project %d", name, isAdmin, user, repo)
						}
					}
				}
			})
		}
	}
}

func TestASurveyOfGitLabTakesNoRequestForEachProject(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lab := hourlyGitLab(forgetest.Size{Users: 500, Groups: 20, Repos: 2000}, 5000)
		lab.ApproveAllBut(2)
		mustSurvey(t, hostOf(t, lab, nil, ""))
		require.Less(t, lab.Spent["all"], len(lab.Projects)/10)
	})
}
