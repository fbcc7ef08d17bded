//go:build integration

package api_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
)

func TestABranchsNameTellsOfDefaultBranchesThatHaveNone(t *testing.T) {
	inWorlds(t, map[string]func(*world){
		"one of two has none": func(w *world) {
			w.push("unnamed", files{"a.txt": "needle\n"})
			require.NoError(w, w.raw(http.MethodPost, "/api/v1/push?wait=true",
				`{"repo": "@/named", "commit": "c", "branch": "main", "full": true, "files": 0, "settings": {"public": true}}`))
			require.Contains(w, w.hintOfEmpty("needle org:@ branch:main"), "/unnamed")
			require.Contains(w, w.hintOfEmpty("needle repo:@/unnamed branch:main"), "/unnamed")
			require.Empty(w, w.hintOfEmpty("needle org:@ -repo:@/unnamed branch:main"))
			require.Empty(w, w.hintOfEmpty("absent org:@ ref:*"))
			w.put("unnamed", contract.Settings{})
			require.Empty(w, w.hintOfEmpty("needle org:@ branch:main"), "the caller can't read it")
		},
	})
}
