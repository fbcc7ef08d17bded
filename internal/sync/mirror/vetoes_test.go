package mirror

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/sync/forge"
)

func boundsFor(read forge.Recheck) bounds { return boundsOf(&read, naming{}, hostUser) }

func TestBoundsTakeAwayOnlyCopiedReadersOfWhatWasReadAgain(t *testing.T) {
	readers := []string{"team:auditors", "team:host/earlier/7", "team:host/team/1", "team:host/team/2", "user:ann", "user:host:1", "user:host:2"}
	users := map[int64][]int64{7: {1}}
	require.Equal(t, readers, boundsFor(forge.Recheck{Users: users}).admitted("8", readers))
	require.Equal(t, readers[:6], boundsFor(forge.Recheck{Users: users}).admitted("7", readers))
	whole := boundsFor(forge.Recheck{Users: map[int64][]int64{7: nil}, Groups: map[int64][]string{7: {"team/1"}}})
	require.Equal(t, []string{"team:auditors", "team:host/earlier/7", "team:host/team/1", "user:ann"}, whole.admitted("7", readers))
}

func TestAVetoOutlastsAnOlderRecheckAndEndsTheWaitOfItsGrant(t *testing.T) {
	var v vetoes
	v.add(boundsFor(forge.Recheck{Members: map[string][]int64{"team/1": {1}}}))
	v.add(boundsFor(forge.Recheck{Members: map[string][]int64{"team/1": {1, 2}}}))
	kept, withdrawn := grant{"team:host/team/1", "host:1"}, grant{"team:host/team/1", "host:2"}
	var times grantTimes
	first, second := time.Unix(1, 0), time.Unix(2, 0)
	times.update([]grant{kept, withdrawn}, first)
	times.keepOnly(v.lift())
	times.update([]grant{kept, withdrawn}, second)
	require.Equal(t, map[grant]time.Time{kept: first, withdrawn: second}, times.pending)
	require.True(t, v.lift().admits(withdrawn))
}

func TestAnEventNamesWhatToReadAgain(t *testing.T) {
	const org = `"organization": {"login": "Acme"}`
	for _, c := range []struct {
		kind, body string
		want       forge.Change
	}{
		{"membership", `{"action": "removed", ` + org + `}`, forge.Change{Owner: "acme", OnlyTeams: true}},
		{"membership", `{"action": "added", ` + org + `}`, forge.Change{}},
		{"organization", `{"action": "member_removed", ` + org + `}`, forge.Change{Owner: "acme"}},
		{"member", `{"action": "removed", "repository": {"id": 7, "node_id": "R7", "full_name": "acme/api"}}`, forge.Change{Owner: "acme", Repo: 7, Node: "R7"}},
		{"repository", `{"action": "privatized", "repository": {"id": 7, "full_name": "acme/api"}}`, forge.Change{Owner: "acme"}},
		{"", `{"event_name": "user_remove_from_team", "project_id": 7}`, forge.Change{Repo: 7}},
		{"", `{"event_name": "user_update_for_group", "group_id": 3}`, forge.Change{Group: 3}},
		{"", `{"event_name": "user_remove_from_group"}`, forge.Change{}},
	} {
		header := http.Header{}
		header.Set("X-GitHub-Event", c.kind)
		require.Equal(t, c.want, withdrawnBy(header, []byte(c.body)), c.body)
	}
}
