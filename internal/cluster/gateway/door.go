package gateway

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/cluster/admit"
	"github.com/spur-search/spur/internal/cluster/auth"
	"github.com/spur-search/spur/internal/githubapi"
)

// Every request passes the door in this file before its handler runs. The door learns whose request it is, reads its body
// with memory reserved, and has it wait for its turn. So a handler holds nothing of the searches' while a body arrives.

// load says what a route takes of the gateway and the catalog.
type load int

const (
	// probe is for a load balancer's checks, which must not wait behind the callers who share its address.
	probe load = iota
	// brief is a call or two to the catalog.
	brief
	// listing is a page of the catalog's rows.
	listing
	// wholeTeam is brief, but reads all of a team's members.
	wholeTeam
	// inSteps routes take a turn of their own for each round trip to the shards.
	inSteps
	// streamed routes read their own body, under package ingest's budgets.
	streamed
	// toolCall is a request to the MCP server or to GitHub's API, which call other routes from within the process.
	toolCall
	// webPage is a file of the web page, or an edit of the query in its URL.
	webPage
)

const (
	listingWork, toolCallWork = 5 * time.Millisecond, 2 * time.Millisecond
	// toolPageBytes ends a page for a tool call, which holds all of it, decoded, to show 60 kB.
	toolPageBytes = 512 << 10

	// writersCalls is the brief calls that the admin and pushers may have in flight. One of them may have half of what is left, for each route.
	writersCalls = 128

	// doorPatience is how long a request waits at the door before it gets 429.
	doorPatience = 15 * time.Second
)

// door decides whether a request may begin: who sends it, whether they may call its route, and whether there is room.
type door struct {
	cfg  *Config
	auth *auth.Resolver
	// grants is nil unless users sign in at a provider.
	grants  *auth.Grants
	origins http.CrossOriginProtection
	// The rooms hold the memory that the door gives out.
	readersRoom, writersRoom, teamsRoom, lobby *admit.Queue
	// writersPlaces bounds the brief calls that the admin and pushers have in flight.
	writersPlaces *admit.Queue
	newTokens     *tokenChecker
}

func newDoor(cfg *Config, resolver *auth.Resolver, grants *auth.Grants) *door {
	return &door{
		cfg: cfg, auth: resolver, grants: grants, newTokens: newTokenChecker(cfg.Catalog),
		readersRoom: admit.NewRoom(roomBytes), writersRoom: admit.NewRoom(roomBytes),
		teamsRoom: admit.NewRoom(teamsRoomBytes), lobby: admit.NewRoom(lobbyBytes), writersPlaces: admit.NewRoom(writersCalls),
	}
}

// admit returns once a request's handler may run. Whatever it returns, the caller must call c.leave.
func (d *door) admit(c *call, route route) error {
	if c.outer != nil {
		c.outer.endTurn() // This request would wait for the place that the outer one holds.
	}
	if err := d.recognize(c, route); err != nil {
		_, token, _ := strings.Cut(c.r.Header.Get("Authorization"), " ")
		return d.auth.Advise(err, token)
	}
	// Strangers mustn't keep users from signing in, so that is checked once it is known whose it is.
	if route.who != open && route.who != visitors {
		if err := c.checkAuditShare(); err != nil {
			return err
		}
	}
	if route.who >= adminReader && c.who.Role != auth.Admin {
		// The check that follows asks the catalog.
		if err := d.takeBriefTurn(c, route); err != nil {
			return err
		}
	}
	err := d.authorize(c, route)
	c.endTurn()
	if err != nil || route.load == streamed {
		return err
	}
	if err := c.readBody(route); err != nil {
		return err
	}
	if err := c.takeRoom(route.roomFor(0)); err != nil {
		return err
	}
	switch route.load {
	case brief:
		return d.takeBriefTurn(c, route)
	case wholeTeam:
		if err := d.takeTeamRoom(c); err != nil {
			return err
		}
		return d.takeBriefTurn(c, route)
	case listing:
		return d.takeTurn(c, listingWork)
	case toolCall:
		return d.takeTurn(c, toolCallWork)
	case webPage:
		return d.takeTurn(c, cost.Request+editWork(c.r.URL.Query()))
	}
	return nil
}

// editWork prices an edit of a query, any of whose parameters may be parsed several times.
func editWork(params url.Values) (work time.Duration) {
	const parses = 12
	for name := range params {
		work += parses * cost.Parse(params.Get(name))
	}
	return work
}

// takeTurn waits until the request may do some work in the gateway and the catalog. The turn ends when its answer begins.
func (d *door) takeTurn(c *call, work time.Duration) error {
	ctx, cancel := context.WithTimeout(c.r.Context(), doorPatience)
	defer cancel()
	ticket, err := d.cfg.Queue.Enter(ctx, c.account, admit.Need{Work: work, Local: true})
	if err != nil {
		return err
	}
	c.endTurn = sync.OnceFunc(func() {
		ticket.Settle(work + c.catalogWork)
		ticket.Leave()
	})
	return nil
}

// takeBriefTurn is takeTurn for a call or two to the catalog. The admin and pushers wait apart from all searches, and in a
// line for each route. So a write waits only for its caller's others of the same kind.
func (d *door) takeBriefTurn(c *call, route route) error {
	if !c.account.Writes() {
		return d.takeTurn(c, cost.Request)
	}
	ctx, cancel := context.WithTimeout(c.r.Context(), doorPatience)
	defer cancel()
	place, err := d.writersPlaces.Enter(ctx, c.account.InLine(route.pattern), admit.Need{Memory: 1})
	if err != nil {
		return err
	}
	c.endTurn = sync.OnceFunc(place.Leave)
	return nil
}

// leave gives back all that the door reserved.
func (c *call) leave() {
	c.endTurn()
	c.leaveRooms()
}

// mounted makes a route's handler of one from another package.
func mounted(handler http.Handler) func(*call) error {
	return func(c *call) error {
		handler.ServeHTTP(c, c.asOuter())
		return nil
	}
}

// answerAsGitHub leaves refusals to the gateway, which must write those of its door in GitHub's form too.
func (d *door) answerAsGitHub(github *githubapi.Server) func(*call) error {
	return func(c *call) error {
		return github.SearchCode(c, c.asOuter(), d.siteForLinks(c), fmt.Sprint(c.account))
	}
}

// siteForLinks keeps to the name that the client has used, since it sends its token to no other.
// But a proxy for a later public name may not say that it ends TLS, and no link may lead a token to plain HTTP.
func (d *door) siteForLinks(c *call) string {
	name := (&url.URL{Host: c.r.Host}).Hostname()
	if public := d.cfg.Names.Public; !c.isSecure() && strings.HasPrefix(d.cfg.PublicURL, "https:") && slices.Index(public, name) > 0 {
		return d.cfg.PublicURL
	}
	return c.site()
}

// asOuter returns the request for a handler that calls other routes.
func (c *call) asOuter() *http.Request {
	r := c.r.WithContext(context.WithValue(c.r.Context(), outerKey{}, c))
	r.Body = io.NopCloser(bytes.NewReader(c.body))
	return r
}

// outerKey holds, in the context of a request from within the process, the call that made it.
type outerKey struct{}
