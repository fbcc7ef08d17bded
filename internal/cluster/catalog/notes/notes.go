// Package notes carries calls from one catalog to another through etcd.
//
// A cut may part the catalogs and their gateways, while both sides still reach etcd. Only one side can have the leader. The other's
// catalog then passes its gateways' calls on in notes. As on any link, a call may be lost, or arrive twice or late.
package notes

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"path"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/panics"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/rpc/mux"
	"github.com/spur-search/spur/internal/store/log"
	"github.com/spur-search/spur/internal/wire"
)

// Format is the first whose catalogs all take notes.
const Format = 8

const (
	// postGap spaces a catalog's posts, each with all the notes that wait. So etcd's writes don't grow with the calls.
	postGap = 25 * time.Millisecond
	// mostCalls bounds those that a catalog makes at once, and those that it serves, as a link would.
	mostCalls = mux.MaxCalls
	// largestBody leaves a note room for its other fields.
	largestBody = log.MaxNote - 4<<10
	// Timeout is the longest that a call may take.
	Timeout = 5 * time.Second
)

var (
	errBusy     = rpc.Unavailable("too many calls pass through etcd")
	errTooLarge = rpc.Unavailable("this catalog reaches the leader only through etcd, and the call or its answer is too large for that")
)

// callKey names a call at the catalog that serves it.
type callKey struct {
	from string
	call uint64
}

// Exchange is one catalog's end. It is safe for concurrent use.
type Exchange struct {
	name   string
	board  log.Board
	server wire.CatalogServer
	// outbox has room for a call, a cancellation and an answer for each of mostCalls.
	outbox     chan *wire.Note
	failureLog rate.Sometimes

	mu       sync.Mutex
	lastCall uint64
	// awaited has the calls that it has made, and serving those that others have.
	awaited map[uint64]chan *wire.Note
	serving map[callKey]context.CancelFunc
}

// New returns the end of the catalog with a name that no other has had.
func New(name string, board log.Board, server wire.CatalogServer) *Exchange {
	return &Exchange{
		name: name, board: board, server: server, outbox: make(chan *wire.Note, 3*mostCalls), failureLog: rate.Sometimes{Interval: 10 * time.Second},
		awaited: map[uint64]chan *wire.Note{}, serving: map[callKey]context.CancelFunc{},
	}
}

// Run sends and takes notes until ctx ends, and the calls that it serves have.
func (e *Exchange) Run(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() { e.keepPosting(ctx) })
	e.board.Listen(ctx, func(posted []byte) {
		notes := &wire.Notes{}
		if notes.UnmarshalVT(posted) != nil {
			return
		}
		for _, note := range notes.List {
			if note.To == e.name {
				e.take(ctx, note, &running)
			}
		}
	})
}

func (e *Exchange) keepPosting(ctx context.Context) {
	var next *wire.Note // It didn't fit in the last post.
	for {
		if next == nil {
			select {
			case next = <-e.outbox:
			case <-ctx.Done():
				return
			}
		}
		var notes *wire.Notes
		notes, next = e.fill(next)
		posted, err := notes.MarshalVT()
		if err == nil {
			err = e.board.Post(ctx, posted)
		}
		if err != nil && ctx.Err() == nil {
			e.failureLog.Do(func() { slog.Warn("can't reach another catalog through etcd", "error", err) })
		}
		wait.Sleep(ctx, postGap)
	}
}

// fill returns a note with as many more of the outbox as fit in one post, and the first that doesn't, if any.
func (e *Exchange) fill(first *wire.Note) (notes *wire.Notes, left *wire.Note) {
	const framing = 8
	notes = &wire.Notes{List: []*wire.Note{first}}
	size := first.SizeVT() + framing
	for range len(e.outbox) {
		note := <-e.outbox
		size += note.SizeVT() + framing
		if size > log.MaxNote {
			return notes, note
		}
		notes.List = append(notes.List, note)
	}
	return notes, nil
}

// send drops a note that finds no room, as any may be lost.
func (e *Exchange) send(note *wire.Note) {
	note.From = e.name
	select {
	case e.outbox <- note:
	default:
	}
}

func (e *Exchange) take(ctx context.Context, note *wire.Note, running *sync.WaitGroup) {
	e.mu.Lock()
	defer e.mu.Unlock()
	key := callKey{note.From, note.Call}
	cancel, isServing := e.serving[key]
	switch note.Kind {
	case wire.Note_CALL:
		if isServing || len(e.serving) >= mostCalls {
			return
		}
		ctx, cancel := context.WithTimeout(ctx, Timeout)
		e.serving[key] = cancel
		running.Go(func() {
			defer cancel()
			e.serve(ctx, note)
		})
	case wire.Note_CANCEL:
		if isServing {
			cancel()
		}
	default:
		select {
		case e.awaited[note.Call] <- note:
		default: // Nobody waits any more, or it has come twice.
		}
	}
}

func (e *Exchange) serve(ctx context.Context, call *wire.Note) {
	answer := &wire.Note{Kind: wire.Note_ANSWER, To: call.From, Call: call.Call}
	err := panics.Catch(func() (err error) {
		answer.Body, err = e.handle(ctx, call)
		return err
	})
	if err != nil {
		refusal, isRefusal := errors.AsType[*api.Error](err)
		if !isRefusal {
			refusal = rpc.Unavailable("%v", err)
		}
		answer.Kind = wire.Note_REFUSAL
		answer.Body, _ = json.Marshal(refusal) // It has only strings and numbers.
	}
	e.send(answer)
	e.mu.Lock()
	defer e.mu.Unlock()
	delete(e.serving, callKey{call.From, call.Call})
}

func (e *Exchange) handle(ctx context.Context, call *wire.Note) ([]byte, error) {
	methods := wire.Catalog_ServiceDesc.Methods
	i := slices.IndexFunc(methods, func(m grpc.MethodDesc) bool { return m.MethodName == path.Base(call.Method) })
	if i < 0 {
		return nil, rpc.Unavailable("this catalog has no method %s", call.Method)
	}
	response, err := methods[i].Handler(e.server, ctx, func(request any) error { return proto.Unmarshal(call.Body, request.(proto.Message)) }, nil)
	if err != nil {
		return nil, err
	}
	return encode(response)
}

func encode(message any) ([]byte, error) {
	body, err := proto.Marshal(message.(proto.Message))
	if len(body) > largestBody {
		return nil, errTooLarge
	}
	return body, err
}

// To returns a client for the catalog with a name. It has no streams, and each call needs a deadline.
func (e *Exchange) To(name string) wire.CatalogClient {
	return wire.NewCatalogClient(conn{from: e, to: name})
}

type conn struct {
	grpc.ClientConnInterface
	from *Exchange
	to   string
}

func (c conn) Invoke(ctx context.Context, method string, request, response any, _ ...grpc.CallOption) error {
	body, err := encode(request)
	if err != nil {
		return err
	}
	call, answers, err := c.from.begin()
	if err != nil {
		return err
	}
	defer c.from.end(call)
	c.from.send(&wire.Note{Kind: wire.Note_CALL, To: c.to, Call: call, Method: method, Body: body})
	select {
	case <-ctx.Done():
		c.from.send(&wire.Note{Kind: wire.Note_CANCEL, To: c.to, Call: call})
		return rpc.Unavailable("the leader didn't answer through etcd: %v", ctx.Err())
	case answer := <-answers:
		if answer.Kind == wire.Note_ANSWER {
			return proto.Unmarshal(answer.Body, response.(proto.Message))
		}
		refusal := &api.Error{}
		if err := json.Unmarshal(answer.Body, refusal); err != nil {
			return err
		}
		return refusal
	}
}

func (e *Exchange) begin() (call uint64, answers chan *wire.Note, _ error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if len(e.awaited) >= mostCalls {
		return 0, nil, errBusy
	}
	e.lastCall++
	answers = make(chan *wire.Note, 1)
	e.awaited[e.lastCall] = answers
	return e.lastCall, answers, nil
}

func (e *Exchange) end(call uint64) {
	e.mu.Lock()
	defer e.mu.Unlock()
	delete(e.awaited, call)
}
