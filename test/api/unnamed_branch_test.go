//go:build integration

package api_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/test/knownbug"
)

func TestABranchsNameTellsOfDefaultBranchesThatHaveNone(t *testing.T) {
	knownbug.Expect(t, "branch:main has no hint of a repository whose pushes have never named their branch")
	inWorlds(t, map[string]func(*world){
		"one of two has none": func(w *world) {
			w.push("unnamed", files{"a.txt": "needle\n"})
			require.NoError(w, w.raw(http.MethodPost, "/api/v1/push?wait=true",
				`{"repo": "@/named", "commit": "c", "branch": "main", "full": true, "files": 0, "settings": {"public": true}}`))
			require.NotEmpty(w, w.hintOfEmpty("needle org:@ branch:main"))
		},
	})
}
