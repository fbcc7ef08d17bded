package gateway

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/url"
	"path"
	"sync"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/cluster/admit"
	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/cluster/searcher"
	"github.com/spur-search/spur/internal/wire"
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
	// toolCall is a request to the MCP server, which calls other routes from within the process.
	toolCall
	// webPage is a file of the web page, or an edit of the query in its URL.
	webPage
)

const (
	// roomBytes is the memory for bodies, lists, tool calls and large answers. Those who write have so much, and all others as much again.
	roomBytes = 256 << 20
	// freeBytes of a body or an answer need no room, being of the order of a connection's own buffers.
	freeBodyBytes, freeAnswerBytes = 16 << 10, 256 << 10
	// bodyGrowth is the most memory that a byte of JSON takes once it is decoded, as in a list of short names.
	bodyGrowth = 8

	listingWork, listingMemory   = 5 * time.Millisecond, 1 << 20
	toolCallWork, toolCallMemory = 2 * time.Millisecond, 4 << 20
	// teamMemory holds the most members with the longest names. Nothing tells a team's size before it is read.
	teamMemory = 64 << 20
	// toolPageBytes ends a page for a tool call, which holds all of it, decoded, to show 60 kB.
	toolPageBytes = 512 << 10

	// writersCalls is the brief calls that the admin and pushers may have in flight. One of them may have half of what is left, for each route.
	writersCalls = 128

	// doorPatience is how long a request waits at the door before it gets 429.
	doorPatience = 15 * time.Second
)

// admit returns once a request's handler may run. Whatever it returns, the caller must call c.leave.
func (s *Server) admit(c *call, route route) error {
	if c.outer != nil {
		c.outer.endTurn() // This request would wait for the place that the outer one holds.
	}
	if err := s.recognize(c, route); err != nil {
		return err
	}
	if route.who >= adminReader && !c.caller.Admin {
		// The check that follows asks the catalog.
		if err := s.takeBriefTurn(c, route); err != nil {
			return err
		}
	}
	err := s.authorize(c, route.who)
	c.endTurn()
	if err != nil || route.load == streamed {
		return err
	}
	if err := c.readBody(route); err != nil {
		return err
	}
	switch route.load {
	case brief:
		return s.takeBriefTurn(c, route)
	case wholeTeam:
		if err := c.takeRoom(teamMemory); err != nil {
			return err
		}
		return s.takeBriefTurn(c, route)
	case listing:
		return s.takeRoomAndTurn(c, listingMemory, listingWork)
	case toolCall:
		return s.takeRoomAndTurn(c, toolCallMemory, toolCallWork)
	case webPage:
		return s.takeTurn(c, cost.Request+editWork(c.r.URL.Query()))
	}
	return nil
}

// editWork prices an edit of a query, any of whose parameters may be parsed several times.
func editWork(params url.Values) (work time.Duration) {
	const parses = 8
	for name := range params {
		work += parses * cost.Parse(params.Get(name))
	}
	return work
}

// recognize sets c.caller, and the account that the request's work belongs to.
func (s *Server) recognize(c *call, route route) error {
	owner := &wire.Credentials{Address: addressOf(c.r, s.cfg.TrustedProxies)}
	if route.who != open {
		if err := s.identify(c); err != nil {
			return err
		}
		if !s.cfg.Queue.Knows(c.caller) {
			if err := s.learnToken(c, route, owner.Address); err != nil {
				return err
			}
		}
		owner = c.caller
	}
	c.account, c.room = s.cfg.Queue.Caller(owner), s.readersRoom
	if c.account.Writes() {
		c.room = s.writersRoom
	}
	return nil
}

// learnToken asks the catalog whose token this is.
func (s *Server) learnToken(c *call, route route, address string) error {
	timeout, err := c.timeout(route)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(c.r.Context(), searcher.CatalogTime(timeout))
	defer cancel()
	owner, err := s.newTokens.ownerOf(ctx, c.caller.TokenHash)
	if err != nil {
		return err
	}
	if !owner.Live {
		// The refusal takes a turn, which slows a flood. It is the answer even if no turn comes.
		c.account = admit.RefusedTokens(address)
		_ = s.takeTurn(c, cost.Request)
		return state.ErrNoToken()
	}
	s.cfg.Queue.Learn(c.caller, owner)
	return nil
}

// timeout returns that of a search or a count, and doorPatience for any other request. It reads a body only if that needs no room.
func (c *call) timeout(route route) (time.Duration, error) {
	name := path.Base(route.pattern)
	if name != "search" && name != "count" || c.r.ContentLength < 0 || c.r.ContentLength >= freeBodyBytes {
		return doorPatience, nil
	}
	if err := c.readBody(route); err != nil {
		return 0, err
	}
	// A request that is wrong is refused later, since a wrong token comes first.
	if name == "search" {
		if req, err := searchRequest(c); err == nil {
			return time.Duration(req.TimeoutMS) * time.Millisecond, nil
		}
	} else if req, err := countRequest(c); err == nil {
		return time.Duration(req.TimeoutMS) * time.Millisecond, nil
	}
	return doorPatience, nil
}

// takeTurn waits until the request may do some work in the gateway and the catalog. The turn ends when its answer begins.
func (s *Server) takeTurn(c *call, work time.Duration) error {
	ctx, cancel := context.WithTimeout(c.r.Context(), doorPatience)
	defer cancel()
	ticket, err := s.cfg.Queue.Enter(ctx, c.account, admit.Need{Work: work, Local: true})
	if err != nil {
		return err
	}
	c.endTurn = sync.OnceFunc(func() {
		ticket.Settle(work)
		ticket.Leave()
	})
	return nil
}

// takeBriefTurn is takeTurn for a call or two to the catalog. The admin and pushers wait apart from all searches, and in a
// line for each route. So a write waits only for its caller's others of the same kind.
func (s *Server) takeBriefTurn(c *call, route route) error {
	if !c.account.Writes() {
		return s.takeTurn(c, cost.Request)
	}
	ctx, cancel := context.WithTimeout(c.r.Context(), doorPatience)
	defer cancel()
	place, err := s.writersPlaces.Enter(ctx, c.account+admit.Caller(" "+route.pattern), admit.Need{Memory: 1})
	if err != nil {
		return err
	}
	c.endTurn = sync.OnceFunc(place.Leave)
	return nil
}

func (s *Server) takeRoomAndTurn(c *call, memory int64, work time.Duration) error {
	if err := c.takeRoom(memory); err != nil {
		return err
	}
	return s.takeTurn(c, work)
}

// takeRoom waits for memory, which the request holds to its end. All that one request takes must fit in its caller's share.
func (c *call) takeRoom(memory int64) error {
	ctx, cancel := context.WithTimeout(c.r.Context(), doorPatience)
	defer cancel()
	account := c.account
	if c.account.Writes() && memory > 2*limits.CommandBytes*bodyGrowth {
		account += admit.Caller(" " + c.r.Method + " (large)") // A removal of readers must not wait in line behind whole teams.
	}
	ticket, err := c.room.Enter(ctx, account, admit.Need{Memory: min(memory, roomBytes/4)})
	if err != nil {
		return err
	}
	c.held = append(c.held, ticket)
	return nil
}

// holdAnswer takes room for an answer that must wait for its reader, unless the request has room already.
func (c *call) holdAnswer(answer []byte) error {
	if len(answer) <= freeAnswerBytes || len(c.held) > 0 {
		return nil
	}
	return c.takeRoom(int64(cap(answer)))
}

// readBody reads all of the body, even one that the handler will ignore. Otherwise net/http would wait for it at the answer's first byte.
func (c *call) readBody(route route) error {
	if c.read {
		return nil
	}
	limit := int64(limits.ReadRequestBytes)
	if route.who >= adminReader {
		limit = limits.RequestBytes
	}
	tooLarge := func() error {
		return api.Errorf(api.CodeTooLarge, "Send less in one request.", "the body is over %d MiB", limit>>20)
	}
	expected := c.r.ContentLength
	if expected > limit {
		return tooLarge()
	}
	if expected < 0 {
		expected = limit
	}
	body := new(bytes.Buffer)
	if err := c.readInto(body, freeBodyBytes); err != nil {
		return err
	}
	if !c.read {
		if err := c.takeRoom(expected * bodyGrowth); err != nil {
			return err
		}
		body.Grow(int(expected))
		if err := c.readInto(body, limit+1-int64(body.Len())); err != nil {
			return err
		}
	}
	if int64(body.Len()) > limit {
		return tooLarge()
	}
	c.body = body.Bytes()
	return nil
}

// readInto counts as one wait for the client, so that a trickle keeps its memory no better than silence does.
func (c *call) readInto(body *bytes.Buffer, most int64) error {
	c.client.Await()
	defer c.client.Resume()
	if _, err := body.ReadFrom(io.LimitReader(c, most)); err != nil {
		return api.Errorf(api.CodeInvalidRequest, "Send the whole request again.", "the body can't be read: %v", err)
	}
	return nil
}

// leave gives back all that the door reserved.
func (c *call) leave() {
	c.endTurn()
	for _, ticket := range c.held {
		ticket.Leave()
	}
}

// mounted makes a route's handler of one from another package.
func mounted(handler http.Handler) func(*Server, *call) error {
	return func(_ *Server, c *call) error {
		r := c.r.WithContext(context.WithValue(c.r.Context(), outerKey{}, c))
		r.Body = io.NopCloser(bytes.NewReader(c.body))
		handler.ServeHTTP(c, r)
		return nil
	}
}

// outerKey holds, in the context of a request from within the process, the call that made it.
type outerKey struct{}
