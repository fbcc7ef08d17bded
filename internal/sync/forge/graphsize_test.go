package forge

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/sync/forge/forgetest"
)

func TestAQueryThatGitHubEndsIsMadeSmaller(t *testing.T) {
	for name, end := range map[string]func(http.ResponseWriter){
		"for its cost": func(w http.ResponseWriter) {
			fmt.Fprint(w, `{"data": {"n0": null}, "errors": [{"type": "RESOURCE_LIMITS_EXCEEDED", "path": ["n0"], "message": "Too much."}]}`)
		},
		"for its time": func(w http.ResponseWriter) { w.WriteHeader(http.StatusBadGateway) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				m := forgetest.RandomGitHub(seeded(1), small)
				whole, ended := mustSurvey(t, hostOf(t, m, nil, "")), 0
				m.Trouble = func(w http.ResponseWriter, r *http.Request) bool {
					if r.Method != http.MethodPost {
						return false
					}
					body, _ := io.ReadAll(r.Body)
					r.Body = io.NopCloser(bytes.NewReader(body))
					isCostly := bytes.Count(body, []byte("node(id")) > 2
					if isCostly {
						ended++
						end(w)
					}
					return isCostly
				}
				host := hostOf(t, m, nil, "")
				for _, isFirst := range []bool{true, false} {
					ended = 0
					survey := mustSurvey(t, host)
					require.Empty(t, survey.Failed)
					require.Equal(t, whole.Repos, survey.Repos)
					require.Equal(t, whole.Groups, survey.Groups)
					require.Equal(t, isFirst, ended > 0, "the size that works is remembered")
				}
			})
		})
	}
}
