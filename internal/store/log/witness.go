package log

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/wire"
)

// Reading the head needs etcd's leader, and a round that waits behind a follower's fsync. With one
// member down and another's disk slow, that takes seconds. But a reader needn't know of an entry
// that nobody has been given yet.
//
// So each member of Spur's own etcd is also a witness, which keeps one position in memory. Before a
// client hands out an entry, it tells a majority. The newest position of any majority therefore
// covers every entry that was handed out. That needs no leader, no disk and no clock.
//
// A member that restarts begins with its own head, once that covers all that was committed before.

// seenLimit bounds the calls of Seen that pile up for a paused member. Every search brings one, and Seen asks again by itself.
const seenLimit = time.Second

// witnessHedge is how long Seen waits for the majority that was quickest last time, before it asks the others too. Each entry
// is told to all, which keeps that choice fresh. A catalog usually has a member on its own machine, so this halves its packets to others.
const witnessHedge = 6 * time.Millisecond

var errUnwitnessed = errors.New("no majority of etcd's members answers; are they all up, and all listed?")

// Witness is the members' side.
type Witness struct {
	wire.UnimplementedWitnessServer
	name    string
	members int

	mu     sync.Mutex
	newest Position
	// sealed says that the log has moved on to another etcd.
	sealed bool
}

// Ranger reads a member's own keys.
type Ranger interface {
	Range(context.Context, *pb.RangeRequest) (*pb.RangeResponse, error)
}

// NewWitness takes one of so many members, which must have applied a write that it made since it started.
func NewWitness(ctx context.Context, member Ranger, name string, members int) (*Witness, error) {
	found, err := member.Range(ctx, &pb.RangeRequest{Key: headKey, RangeEnd: headEnd, Serializable: true})
	if err != nil {
		return nil, err
	}
	head, _ := decodeHead(found.Kvs) // Its readers will find that it is damaged, and stop.
	return &Witness{name: name, members: members, newest: head, sealed: hasSeal(found.Kvs)}, nil
}

// Tell implements wire.WitnessServer.
func (w *Witness) Tell(_ context.Context, told *wire.LogPosition) (*wire.Testimony, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if told.Epoch > w.newest.Epoch {
		w.newest = positionOf(told)
	}
	w.sealed = w.sealed || told.Sealed
	newest := w.newest.message()
	newest.Sealed = w.sealed
	return &wire.Testimony{Newest: newest, Member: w.name, Members: uint32(w.members)}, nil
}

// Describe implements wire.WitnessServer.
func (w *Witness) Describe(context.Context, *wire.DescribeMemberRequest) (*wire.Release, error) {
	return wire.OwnRelease(), nil
}

func (p Position) message() *wire.LogPosition {
	return &wire.LogPosition{Epoch: p.Epoch, Hash: p.Hash[:]}
}

func positionOf(message *wire.LogPosition) Position {
	p := Position{Epoch: message.GetEpoch()}
	copy(p.Hash[:], message.GetHash())
	return p
}

// NewWitnessedEtcd is NewEtcd for members that are witnesses. All clients of a log must be of one kind.
func NewWitnessedEtcd(pool *rpc.Pool, addrs []string) *Etcd {
	l := NewEtcd(pool, addrs)
	var order []int
	for i, addr := range addrs {
		order = append(order, i)
		l.witnesses = append(l.witnesses, witnessClient{quick: wire.NewWitnessClient(pool.Mux(addr)), plain: wire.NewWitnessClient(pool.Conn(addr))})
	}
	l.witnessOrder.Store(&order)
	return l
}

// witnessClient calls one member. Nearly every search and push makes such calls, and by gRPC they cost both ends more.
type witnessClient struct{ quick, plain wire.WitnessClient }

func (w witnessClient) tell(ctx context.Context, told *wire.LogPosition) (*wire.Testimony, error) {
	testimony, err := w.quick.Tell(ctx, told)
	if err != nil && ctx.Err() == nil {
		return w.plain.Tell(ctx, told) // A member of release 0.6 speaks only gRPC.
	}
	return testimony, err
}

func (l *Etcd) isWitnessed() bool { return len(l.witnesses) > 0 }

// Seen returns a position that covers every entry that any client has handed out.
func (l *Etcd) Seen(ctx context.Context) (Position, error) {
	if !l.isWitnessed() {
		return l.Head(ctx)
	}
	for {
		heard, err := l.tell(ctx, &wire.LogPosition{}, len(l.witnesses)/2+1, seenLimit)
		if heard.sealed {
			return Position{}, ErrMoved
		}
		if err == nil {
			l.seen.Store(heard.newest.Epoch)
			return heard.newest, nil
		}
		if !wait.Sleep(ctx, retryPause) {
			return Position{}, err
		}
	}
}

// witness must succeed before an entry is handed out. It returns an epoch up to which it needn't be called again.
//
// After a failure, the caller must get the entry from etcd again: the members that answer by
// then may hold another history.
func (l *Etcd) witness(ctx context.Context, p Position) (through uint64, err error) {
	if !l.isWitnessed() {
		return p.Epoch, nil
	}
	heard, err := l.tell(ctx, p.message(), len(l.witnesses), callLimit)
	return heard.oldest.Epoch, err
}

// witnessSeal makes every later Seen fail with ErrMoved. The seal must be in etcd.
func (l *Etcd) witnessSeal(ctx context.Context) error {
	if !l.isWitnessed() {
		return nil
	}
	_, err := l.tell(ctx, &wire.LogPosition{Sealed: true}, len(l.witnesses), callLimit)
	return err
}

// testimonies is the range of some witnesses' positions, and whether any knows of a seal.
type testimonies struct {
	oldest, newest Position
	sealed         bool
}

func (t *testimonies) add(newest *wire.LogPosition, isFirst bool) {
	at := positionOf(newest)
	if isFirst || at.Epoch < t.oldest.Epoch {
		t.oldest = at
	}
	if at.Epoch > t.newest.Epoch {
		t.newest = at
	}
	t.sealed = t.sealed || newest.GetSealed()
}

// tell returns what the first majority says within a limit. It calls so many members at once, the quickest first.
// It calls the others once those have proved too few, or late.
func (l *Etcd) tell(ctx context.Context, told *wire.LogPosition, atOnce int, limit time.Duration) (said testimonies, err error) {
	order := *l.witnessOrder.Load()
	answers := make(chan witnessAnswer, len(order))
	asked := 0
	askUpTo := func(count int) {
		for ; asked < count; asked++ {
			go l.askWitness(ctx, order[asked], told, limit, answers)
		}
	}
	askUpTo(atOnce)
	late := time.NewTimer(witnessHedge)
	defer late.Stop()
	heard := map[string]bool{}
	var quickest []int
	var failure error
	for answered := 0; answered < len(order); {
		if failure != nil || answered == asked {
			askUpTo(len(order))
		}
		var next witnessAnswer
		select {
		case next = <-answers:
			answered++
		case <-late.C:
			askUpTo(len(order))
			continue
		case <-ctx.Done():
			return said, ctx.Err()
		}
		if next.err != nil {
			failure = cmp.Or(failure, next.err)
			continue
		}
		said.add(next.Newest, len(heard) == 0)
		heard[next.Member], quickest = true, append(quickest, next.index)
		if len(heard) > int(next.Members)/2 {
			if asked > len(quickest) {
				l.witnessOrder.Store(new(movedToFront(order, quickest)))
			}
			return said, nil
		}
	}
	return said, errors.Join(errUnwitnessed, failure)
}

func movedToFront(order, first []int) []int {
	rest := slices.DeleteFunc(slices.Clone(order), func(index int) bool { return slices.Contains(first, index) })
	return append(first, rest...)
}

type witnessAnswer struct {
	*wire.Testimony
	index int
	err   error
}

func (l *Etcd) askWitness(ctx context.Context, index int, told *wire.LogPosition, limit time.Duration, answers chan<- witnessAnswer) {
	// The last call is left to end by itself, which costs less than cancelling it.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), limit)
	defer cancel()
	testimony, err := l.witnesses[index].tell(ctx, told)
	if isStray := testimony.GetMembers() == 1 && len(l.members) >= 3; isStray {
		err = errStray
	}
	answers <- witnessAnswer{testimony, index, err}
}
