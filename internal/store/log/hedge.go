package log

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/spur-search/spur/internal/base/hedge"
)

const (
	// readHedge is above a healthy read's p99, and is all that a silent member costs.
	readHedge = 50 * time.Millisecond
	// pageHedge is for reading a page of entries, which is larger.
	pageHedge = 2 * readHedge
	// writeHedge leaves time for an fsync, since a repeated write doubles etcd's work.
	writeHedge = 200 * time.Millisecond
	// retryPause spaces out attempts once every member has refused one.
	retryPause = 20 * time.Millisecond
	// callLimit outlasts any election. It also bounds the attempts in flight.
	callLimit = 5 * time.Second
)

// hedgeOf gives a large write longer before it is repeated. Otherwise a busy etcd gets copies of it faster than it can store them.
func hedgeOf(txn *pb.TxnRequest) time.Duration {
	const bytesPerHedge = MaxPayload / 4
	return writeHedge * time.Duration(1+proto.Size(txn)/bytesPerHedge)
}

// memberCall is one attempt at a request, on one member.
type memberCall[T any] func(ctx context.Context, member *memberConn) (T, error)

// askToRead asks one more member after each delay, and never one that has yet to answer.
// A member asks a new leader about a read by itself, so copies would only add to its work.
func askToRead[T any](ctx context.Context, l *Etcd, delay time.Duration, attempt memberCall[T]) (T, error) {
	return ask(ctx, l, hedge.Policy{Delay: delay}, attempt)
}

// askToWrite also asks a member again that has yet to answer, since a write that was passed to a dead leader is never answered.
func askToWrite[T any](ctx context.Context, l *Etcd, delay time.Duration, attempt memberCall[T]) (T, error) {
	return ask(ctx, l, hedge.Policy{Delay: delay, Repeat: true}, attempt)
}

// ask returns the first success of attempt on any member.
//
// etcd keeps no checksums of values, so one member may hold a bad one. An attempt checks what it
// has read, and its finding that the log is damaged, forked or trimmed stands only if a majority makes one.
func ask[T any](ctx context.Context, l *Etcd, policy hedge.Policy, attempt memberCall[T]) (T, error) {
	findings := newVotes(len(l.members))
	policy.Peers, policy.Favourite = len(l.members), &l.preferred
	policy.Pause, policy.Limit, policy.Final = retryPause, callLimit, isFinal
	value, err := hedge.Call(ctx, policy, func(ctx context.Context, member int) (T, error) {
		value, err := attempt(ctx, l.members[member])
		if isFinding(err) && !findings.add(member, "") {
			err = fmt.Errorf("only by %s: %s", l.addrs[member], err.Error())
		}
		return value, err
	})
	if err != nil && !isFinal(err) {
		return value, fmt.Errorf("no answer from etcd: %w", err)
	}
	return value, err
}

// isFinal reports whether an error is an answer. One member's word is enough for a seal, which no flipped bit can make.
func isFinal(err error) bool { return isFinding(err) || errors.Is(err, ErrMoved) }

// isFinding reports whether an error says that the log can't be read on.
func isFinding(err error) bool {
	return errors.Is(err, ErrDamaged) || errors.Is(err, ErrForked) || errors.Is(err, ErrTrimmed)
}

// votes holds what each member last said in one call.
type votes struct {
	members int
	mu      sync.Mutex
	said    map[int]string
}

func newVotes(members int) *votes { return &votes{members: members, said: map[int]string{}} }

// add reports whether a majority now says the same as this member.
func (v *votes) add(member int, says string) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.said[member] = says
	agreeing := 0
	for _, other := range v.said {
		if other == says {
			agreeing++
		}
	}
	return agreeing > v.members/2
}
