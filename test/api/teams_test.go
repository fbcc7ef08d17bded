//go:build integration

package api_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
)

func TestACompanysPermissions(t *testing.T) {
	inWorlds(t, map[string]func(*world){
		"everyone who is signed in":            everyoneSignedIn,
		"a team of 100,000, and one at a time": largeTeam,
	})
}

func everyoneSignedIn(w *world) {
	w.put("r", contract.Settings{Readers: []string{"user:*"}})
	w.push("r", files{"f": w.expand("@word\n")})
	w.as(w.signIn("anyone")).finds("@word", "r/f:1")
	w.as(w.admin.As("")).finds("@word")
	settings, err := w.admin.Do(w.Context(), http.MethodGet, "/api/v1/repos/"+w.name("r"), nil, nil)
	require.NoError(w, err)
	require.Contains(w, string(settings), `"readers":["user:*"]`)
	w.put("r", contract.Settings{})
	w.finds("@word")
}

func largeTeam(w *world) {
	members := make([]string, 100_000)
	for i := range members {
		members[i] = fmt.Sprintf("employee.%06d@example.com", i)
	}
	require.NoError(w, w.admin.PutTeam(w.Context(), w.owner, members...))
	w.put("r", contract.Settings{Readers: []string{"team:" + w.owner}})
	w.push("r", files{"f": w.expand("@word\n")})
	first, last := w.as(w.signIn(members[0])), w.as(w.signIn(members[len(members)-1]))
	first.finds("@word", "r/f:1")
	w.finds("@word")

	w.write(http.MethodPatch, "/api/v1/teams/@", map[string][]string{"add": {w.owner}, "remove": {members[0]}}, "")
	first.finds("@word")
	last.finds("@word", "r/f:1")
	w.finds("@word", "r/f:1")
	team, err := w.admin.Team(w.Context(), w.owner)
	require.NoError(w, err)
	require.Equal(w, append(members[1:], w.owner), team.Members)
	w.refused(w.raw(http.MethodPatch, "/api/v1/teams/@", `{"add": ["u"], "remove": ["u"]}`), "invalid_request")
}
