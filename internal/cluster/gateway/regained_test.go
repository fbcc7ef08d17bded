package gateway

import (
	"fmt"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/tier"
)

// teamWalk is a search that Ann pages through while she leaves and joins a team.
type teamWalk struct {
	*cluster
	ann, query string
	page       api.SearchResponse
	files      int
}

func (w *teamWalk) turn(members string, limit int) {
	w.ok(root, "PUT teams/eng", `{"members": [`+members+`]}`)
	request := fmt.Sprintf("GET search?q=%s&timeout_ms=10000&limit=%d&cursor=%s", url.QueryEscape(w.query), limit, w.page.Cursor)
	w.page = as[api.SearchResponse](w.cluster, w.ok(w.ann, request, ""))
	w.files += len(w.page.Results)
}

func TestAWalkTellsOfWhatItPassedWhileItsReaderWasOut(t *testing.T) {
	tier.Integration(t)
	c := start(t)
	ann := c.token("ann")
	c.pushNeedles("o/own", "user:ann", 100)
	c.pushNeedles("o/teams", "team:eng", 100)
	for _, query := range []string{"needle", "needle (repo:o/own OR repo:o/teams)", "needle org:o", "/ne+dle/"} {
		w := &teamWalk{cluster: c, ann: ann, query: query}
		w.turn(`"ann"`, 10)
		for range 2 {
			w.turn("", 25)
			require.Equal(t, []string{api.ReasonLimit}, w.page.PartialReasons, query)
		}
		for _, members := range []string{`"ann"`, ""} {
			w.turn(members, 5)
			require.Equal(t, []string{api.ReasonLimit, api.ReasonAccessLost}, w.page.PartialReasons, query)
		}
		w.turn(`"ann"`, 1000)
		require.Less(t, w.files, 200, query)
		require.Equal(t, []string{api.ReasonAccessLost}, w.page.PartialReasons, query)
	}
}

func TestAWalkStaysWholeIfWhatItsReaderLostIsOutOfScope(t *testing.T) {
	c := start(t)
	w := &teamWalk{cluster: c, ann: c.token("ann"), query: "needle -repo:o/teams"}
	c.pushNeedles("o/own", "user:ann", 100)
	c.pushNeedles("o/teams", "team:eng", 100)
	w.turn(`"ann"`, 10)
	w.turn("", 50)
	w.turn(`"ann"`, 1000)
	require.Equal(t, 100, w.files)
	require.False(t, w.page.Partial)
}

func TestAWalkThatPassesTooManyRepositoriesToListSaysSoAtOnce(t *testing.T) {
	tier.Integration(t)
	c := start(t)
	w := &teamWalk{cluster: c, ann: c.token("ann"), query: "needle"}
	c.pushNeedles("o/own", "user:ann", 100)
	for i := range 2 * wire.MostLostRepos {
		c.pushNeedles(fmt.Sprint("o/teams", i), "team:eng", 2)
	}
	w.turn(`"ann"`, 1)
	w.turn("", 95)
	w.turn("", 1000)
	require.Equal(t, []string{api.ReasonAccessLost}, w.page.PartialReasons)
}
