package gateway

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/wire"
)

// request is a call in which NAME stands for a repository, and for the team that reads it.
type request struct{ line, body string }

func pushOf(commit, header string) request {
	return request{"POST push", `{"repo": "NAME", "commit": "` + commit + `", "files": 1, ` + header + "}\n" + `{"path": "a", "content": "` + commit + `"}`}
}

var requests = map[string]request{
	"push":       pushOf("c2", `"full": true`),
	"other push": pushOf("c3", `"full": true`),
	"repeat":     pushOf("c1", `"full": true`),
	"take over":  pushOf("c1", `"full": true, "source": "taken", "take_over": true`),
	"409":        pushOf("c4", `"base": "none"`),
	"grant":      {"PATCH repos/NAME", `{"readers": ["user:ann", "user:bob", "team:NAME"]}`},
	"remove":     {"PATCH repos/NAME", `{"readers": []}`},
	"stars":      {"PATCH repos/NAME", `{"stars": 5}`},
	"source":     {"PATCH repos/NAME", `{"source": "moved"}`},
	"rename":     {"PATCH repos/NAME", `{"name": "NAME-new"}`},
	"delete":     {"DELETE repos/NAME", ""},
	"put":        {"PUT repos/NAME", `{"public": true}`},
	"join":       {"PUT teams/NAME", `{"members": ["bob", "eve"]}`},
	"leave":      {"PATCH teams/NAME", `{"remove": ["eve"]}`},
	"read":       {"GET repos/NAME", ""},
}

func (c *cluster) send(kind, name string) reply {
	r := requests[kind]
	return c.call(root, strings.ReplaceAll(r.line, "NAME", name), strings.ReplaceAll(r.body, "NAME", name))
}

// slowLink is a catalog that lets a test stand between a gateway and the log, for one command about a name.
type slowLink struct {
	Catalog
	holds *sync.Map // of hold, by name
}

type hold func(submit func() (*wire.Result, error)) (*wire.Result, error)

func (l slowLink) Submit(ctx context.Context, cmd *wire.Command) (*wire.Result, error) {
	name := cmd.GetAccept().GetName() + cmd.GetSetRepo().GetName() + cmd.GetDeleteRepo().GetName() + cmd.GetSetTeam().GetName() + cmd.GetChangeTeam().GetName()
	submit := func() (*wire.Result, error) { return l.Catalog.Submit(ctx, cmd) }
	if held, found := l.holds.LoadAndDelete(name); found {
		return held.(hold)(submit)
	}
	return submit()
}

func startWithSlowLink(t *testing.T) (*cluster, slowLink) {
	link := slowLink{holds: &sync.Map{}}
	c := start(t, func(cfg *Config) { link.Catalog = cfg.Catalog; cfg.Catalog = link })
	return c, link
}

// state describes all that the table's requests can change.
func (c *cluster) state(name string) (state string) {
	for _, path := range []string{name, name + "-new"} {
		repo := as[api.Repo](c, c.call(root, "GET repos/"+path, ""))
		state += fmt.Sprintln(repo.Name, repo.AcknowledgedCommit, repo.Public, repo.Readers, repo.Stars, repo.Source)
	}
	state += fmt.Sprint(as[api.TeamState](c, c.call(root, "GET teams/"+name, "")).Members)
	return strings.ReplaceAll(state, name, "NAME")
}

func (c *cluster) makeRepo(name string) {
	c.ok(root, "PUT teams/"+name, `{"members": ["eve"]}`)
	c.ok(root, "PUT repos/"+name, `{"readers": ["user:ann", "team:`+name+`"], "source": "first"}`)
	require.Equal(c, http.StatusOK, c.send("repeat", name).StatusCode)
}

// eachPair runs a test for all pairs at once, each with a name of its own.
func (c *cluster) eachPair(prefix string, firsts, thens []string, test func(c *cluster, name, first, then string)) {
	var cells sync.WaitGroup
	for _, first := range firsts {
		for _, then := range thens {
			name := strings.ReplaceAll("o/"+prefix+"-"+first+"-"+then, " ", "")
			cells.Go(func() {
				c.Run(name, func(t *testing.T) { test(&cluster{T: t, url: c.url, server: c.server}, name, first, then) })
			})
		}
	}
	cells.Wait()
}

// mayLandLate lists the pairs of an abandoned write and a later request that are in no order.
func mayLandLate(abandoned, later string) bool {
	isTeam := func(kind string) bool { return kind == "join" || kind == "leave" }
	isPush := slices.Contains([]string{"other push", "repeat"}, later)
	return later == "read" || later == "409" || isTeam(abandoned) != isTeam(later) || isPush && (abandoned == "remove" || abandoned == "stars")
}

// The abandoned write reaches the log after the later one is answered.
func TestAnAbandonedWriteIsDroppedAfterAnyLaterWriteToItsName(t *testing.T) {
	c, link := startWithSlowLink(t)
	abandon := func(c *cluster, name, abandoned, later string) {
		reached, arrive, answered := make(chan struct{}), make(chan struct{}), make(chan struct{})
		link.holds.Store(name, hold(func(submit func() (*wire.Result, error)) (*wire.Result, error) {
			close(reached)
			<-arrive
			_, _ = submit() // The state shows what became of it.
			return nil, api.Errorf(api.CodeUnavailable, "Send it again.", "the client has gone")
		}))
		go func() {
			defer close(answered)
			c.send(abandoned, name)
		}()
		<-reached
		status := c.send(later, name).StatusCode
		assert.Contains(c, []int{http.StatusOK, http.StatusNotFound, http.StatusConflict}, status)
		before := c.state(name)
		close(arrive)
		<-answered
		if !mayLandLate(abandoned, later) {
			require.Equal(c, before, c.state(name))
		}
	}
	writes := []string{"grant", "remove", "stars", "source", "rename", "delete", "put", "join", "leave"}
	laters := append([]string{"other push", "repeat", "409", "read"}, writes...)
	c.eachPair("exists", append([]string{"push", "take over"}, writes...), laters, func(c *cluster, name, abandoned, later string) {
		c.makeRepo(name)
		abandon(c, name, abandoned, later)
	})
	c.eachPair("absent", []string{"push", "put"}, []string{"other push", "put", "remove", "rename", "delete", "read"}, abandon)
}

// Going round again must cost a client that is still there nothing but time.
func TestAWriteThatIsOvertakenLandsIfItsClientStays(t *testing.T) {
	c, link := startWithSlowLink(t)
	c.eachPair("stays", []string{"push", "repeat", "grant", "rename", "delete"}, []string{"repeat", "grant", "stars"}, func(c *cluster, name, slow, other string) {
		c.makeRepo(name)
		link.holds.Store(name, hold(func(submit func() (*wire.Result, error)) (*wire.Result, error) {
			assert.Equal(c, http.StatusOK, c.send(other, name).StatusCode)
			return submit()
		}))
		require.Equal(c, http.StatusOK, c.send(slow, name).StatusCode)

		twin := name + "-twin"
		c.makeRepo(twin)
		c.send(other, twin)
		c.send(slow, twin)
		require.Equal(c, c.state(twin), c.state(name))
	})
}

// The other write may be an abandoned one, which lands while the push is on its way.
func TestAPushIsRefusedIfItsNameNoLongerHoldsWhatItRead(t *testing.T) {
	c, link := startWithSlowLink(t)
	c.eachPair("refused", []string{"push", "repeat"}, []string{"other push", "rename", "delete"}, func(c *cluster, name, push, other string) {
		c.makeRepo(name)
		link.holds.Store(name, hold(func(submit func() (*wire.Result, error)) (*wire.Result, error) {
			assert.Equal(c, http.StatusOK, c.send(other, name).StatusCode)
			return submit()
		}))
		require.Equal(c, http.StatusConflict, c.send(push, name).StatusCode)
	})
}

func TestARepeatChangesNoVersion(t *testing.T) {
	c := start(t)
	c.makeRepo("o/r")
	before := c.send("read", "o/r").Header.Get("ETag")
	require.Equal(t, http.StatusOK, c.send("repeat", "o/r").StatusCode)
	require.Equal(t, before, c.send("read", "o/r").Header.Get("ETag"))
}

func TestOverlappingPushesOfOneCommitAreJudgedAsIfInTurn(t *testing.T) {
	c, link := startWithSlowLink(t)
	overlap := func(name, header, file string) (status int, source string) {
		c.makeRepo(name)
		link.holds.Store(name, hold(func(submit func() (*wire.Result, error)) (*wire.Result, error) {
			assert.Equal(c, http.StatusOK, c.send("push", name).StatusCode)
			return submit()
		}))
		body := `{"repo": "` + name + `", "commit": "c2", "full": true, "files": 1` + header + "}\n" + `{"path": "a", "content": "c2"` + file + "}"
		return c.call(root, "POST push", body).StatusCode, as[api.Repo](c, c.send("read", name)).Source
	}
	require.Equal(t, "200 first\n", fmt.Sprintln(overlap("o/same", "", "")))
	require.Equal(t, "409 first\n", fmt.Sprintln(overlap("o/attributes", "", `, "attributes": {"vendored": true}`)))
	require.Equal(t, "200 second\n", fmt.Sprintln(overlap("o/source", `, "source": "second", "take_over": true`, "")))
}
