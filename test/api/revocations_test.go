//go:build integration

package api_test

import (
	"net/http"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/lab/checker/contract"
)

func TestRevocations(t *testing.T) {
	inWorlds(t, map[string]func(*world){
		"null readers are no readers":             nullListsAreEmpty,
		"a token ends as it is read from a file":  tokenEndsWithItsLineEnd,
		"what can't be ended doesn't pass for it": revocationRefusesOtherText,
		"a write to a team reaches no other":      teamWriteIsNotRedirected,
	})
}

func nullListsAreEmpty(w *world) {
	w.put("r", contract.Settings{Readers: []string{"user:" + w.owner}})
	w.push("r", files{"f": "word"})
	require.NoError(w, w.raw(http.MethodPatch, "/api/v1/repos/@/r", `{"stars": 1}`))
	w.finds("word repo:@/r", "r/f:1")
	require.NoError(w, w.raw(http.MethodPatch, "/api/v1/repos/@/r", `{"readers": null}`))
	w.finds("word repo:@/r")
	w.refused(w.raw(http.MethodPost, "/api/v1/tokens", `{"user": "hook", "push": null}`), "invalid_request")
}

func tokenEndsWithItsLineEnd(w *world) {
	for _, end := range []string{"", "\n", "\r\n", " "} {
		caller := w.signIn(w.owner + "-leaver")
		for _, want := range []int{1, 0} {
			revoked, err := w.goClient().Revoke(w.Context(), api.RevokeRequest{Token: caller.Token + end})
			require.NoError(w, err)
			require.Equal(w, want, revoked.Ended)
		}
		w.refused(errorOf(caller.Do(w.Context(), http.MethodGet, "/api/v1/session", nil, nil)), "unauthenticated")
	}
}

func revocationRefusesOtherText(w *world) {
	token := w.user.Token
	for _, request := range []api.RevokeRequest{
		{Token: "Bearer " + token}, {Token: `"` + token + `"`}, {Token: "\ufeff" + token}, {Token: token[:len(token)-1]},
		{Token: w.admin.Token}, {Token: "a.jwt.token"}, {User: token},
	} {
		require.True(w, api.HasCode(w.goClient().RevokeTokens(w.Context(), request), api.CodeInvalidRequest), request)
	}
}

func teamWriteIsNotRedirected(w *world) {
	team := w.owner + "/eng"
	require.NoError(w, w.admin.PutTeam(w.Context(), team, "ann"))
	for _, name := range []string{"evil/../" + team, "./" + team, "/" + team, w.owner + "//eng", team + "/."} {
		for _, sent := range []string{name, url.PathEscape(name)} {
			w.refused(w.raw(http.MethodPut, "/api/v1/teams/"+sent, `{"members": ["bob"]}`), "invalid_request", sent)
			w.refused(w.raw(http.MethodPatch, "/api/v1/teams/"+sent, `{"add": ["bob"]}`), "invalid_request", sent)
		}
	}
	state, err := w.goClient().Team(w.Context(), team)
	require.NoError(w, err)
	require.Equal(w, []string{"ann"}, state.Members)
}
