package log

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/spur-search/spur/internal/base/wait"
)

// lookLimit bounds a question to the next etcd while the present one gives no answer. A healthy read takes a hundredth of it.
const lookLimit = 500 * time.Millisecond

// recognizeLimit allows for a listing of a slow store.
const recognizeLimit = 15 * time.Second

// ErrNotEmpty refuses a move to an etcd that holds a log, or once did.
var ErrNotEmpty = errors.New("the next etcd already holds a log")

// Moving is a Log that may move from one etcd to another while it is in use. All of a log's clients must be given both first.
//
// Changing the members of one Raft cluster would pass through two or four of them, and both the rules of package etcd
// and the witnesses count on a fixed, odd number. So the log is copied to a fresh etcd instead:
//
//  1. The new etcd is claimed, with a random id. No log can begin in a claimed etcd.
//  2. The entries are copied, but no head. Without a head nothing can be appended, so the log can't fork.
//  3. The old etcd is sealed with the id. Every append there checks that it isn't, so its head is now final.
//  4. A majority of the old etcd's witnesses is told of the seal.
//  5. The last entries are copied, and then the anchor and the head, in one transaction. The log goes on from there.
//
// Each call goes to the old etcd until it meets the seal. Its client then does steps 4 and 5 itself, unless they are done,
// and asks again at the new one. So whoever began the move may end at any point, and any number may take part at once.
// Only Seen, which searches wait for, leaves those steps to others until the log has gone on.
//
// Step 4 is what keeps reads current. Seen asks only the witnesses. If they didn't know of the seal, they would go on
// giving the old head while later entries, such as a revocation, were being answered from the new etcd.
//
// The id is what keeps the head from being made twice. A new etcd that has lost its disk has lost the id too, so the
// old one's entries, which by then are only a beginning of the log, are never copied into it again.
type Moving struct {
	from, to *Etcd
	// Recognizes, if set before the first call, tells this log from another that once moved to the same etcd. It is asked when no seal can be read.
	Recognizes func(context.Context, Log) bool
	// finishing admits one caller at a time to steps 4 and 5, which spares etcd their conflicts.
	finishing *semaphore.Weighted
	// arrived ends once this client uses the new etcd.
	arrived     context.Context
	markArrived context.CancelFunc
}

// NewMoving returns the log that is in from, or has moved to to. It doesn't wait for either.
func NewMoving(from, to *Etcd) *Moving {
	m := &Moving{from: from, to: to, finishing: semaphore.NewWeighted(1)}
	m.arrived, m.markArrived = context.WithCancel(context.Background())
	return m
}

// HasMoved reports whether this client uses the new etcd.
func (m *Moving) HasMoved() bool { return m.arrived.Err() != nil }

// Move returns once the log is in the new etcd. After an error it may be called again, and goes on from what was copied.
func (m *Moving) Move(ctx context.Context) error {
	if m.HasMoved() {
		return nil
	}
	if err := m.copyAndSeal(ctx); err != nil && !errors.Is(err, ErrMoved) {
		return err
	}
	return m.finish(ctx)
}

// copyAndSeal is steps 1 to 3. It returns ErrMoved if another caller has sealed the log.
func (m *Moving) copyAndSeal(ctx context.Context) error {
	if err := m.to.claim(ctx); err != nil {
		return err
	}
	for {
		target, err := m.to.readTarget(ctx)
		if err != nil {
			return err
		}
		// This is read second, so that a head which this very move has made is seen with its seal.
		head, err := m.from.Head(ctx)
		switch {
		case err != nil:
			return err
		case target.hasHead || target.id == "":
			return ErrNotEmpty
		}
		// The log may grow all the time, so the copy needs only to reach a head that is a moment old.
		reached, err := m.copyPage(ctx, target, head)
		if err != nil {
			return err
		}
		if reached {
			return m.from.seal(ctx, target.id)
		}
	}
}

// copyPage takes the copy one step towards a head of the old etcd, and reports whether it has got there.
func (m *Moving) copyPage(ctx context.Context, target target, head Position) (reached bool, _ error) {
	if target.copied == head {
		return true, nil
	}
	page, err := m.from.Read(ctx, target.copied.Epoch+1)
	if err != nil {
		return false, err
	}
	// The old etcd has been trimmed past the copy, or that is of another log.
	if len(page) == 0 || target.copied != (Position{}) && page[0].Parent != target.copied.Hash {
		return false, m.to.clearCopy(ctx, target)
	}
	copied, err := m.to.extendCopy(ctx, target, page)
	return copied.Epoch >= head.Epoch, err
}

// finish is steps 4 and 5, for a log that is sealed.
func (m *Moving) finish(ctx context.Context) error {
	if err := m.finishing.Acquire(ctx, 1); err != nil {
		return err
	}
	defer m.finishing.Release(1)
	if m.HasMoved() {
		return nil
	}
	end, err := m.from.readEnd(ctx)
	if err != nil {
		return err
	}
	if err := m.from.witnessSeal(ctx); err != nil {
		return err
	}
	for {
		target, err := m.to.readTarget(ctx)
		switch {
		case err != nil:
			return err
		case target.id != end.id:
			return fmt.Errorf("%w, and not to the one that was given as the next, or that has lost its data", ErrMoved)
		case target.hasHead:
			return m.arrive(ctx)
		case target.copied == end.head:
			err = m.to.createHead(ctx, target, end.anchor)
		default:
			_, err = m.copyPage(ctx, target, end.head)
		}
		if err != nil {
			return err
		}
	}
}

// arrive tells the new etcd's witnesses of its head first. They must cover all that was handed out from the old one.
func (m *Moving) arrive(ctx context.Context) error {
	head, err := m.to.Head(ctx)
	if err != nil {
		return err
	}
	if _, err := m.to.witness(ctx, head); err != nil {
		return err
	}
	m.markArrived()
	slog.Info("the log has moved to the next etcd", "members", m.to.addrs, "epoch", head.Epoch)
	return nil
}

// lookAhead reports whether the log has arrived in the new etcd, for when the old one can't say: it may have been stopped or emptied since.
func (m *Moving) lookAhead(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), recognizeLimit)
	defer cancel()
	brief, cancelBrief := context.WithTimeout(ctx, lookLimit)
	defer cancelBrief()
	target, err := m.to.readTarget(brief)
	if err != nil || target.id == "" || !target.hasHead {
		return false
	}
	isOwn := m.Recognizes == nil || m.Recognizes(ctx, m.to)
	return isOwn && m.arrive(ctx) == nil
}

// atCurrent makes a call to the etcd that holds the log.
func atCurrent[T any](ctx context.Context, m *Moving, call func(*Etcd) (T, error)) (T, error) {
	if !m.HasMoved() {
		value, err := call(m.from)
		if !errors.Is(err, ErrMoved) {
			return value, err
		}
		if err := m.finish(ctx); err != nil {
			return value, err
		}
	}
	return call(m.to)
}

// Head implements Log.
func (m *Moving) Head(ctx context.Context) (Position, error) {
	head, err := atCurrent(ctx, m, func(l *Etcd) (Position, error) { return l.Head(ctx) })
	saidNothing := head == Position{} && !errors.Is(err, ErrMoved)
	if saidNothing && !m.HasMoved() && m.lookAhead(ctx) {
		return m.to.Head(ctx)
	}
	return head, err
}

// Arriving implements Log.
func (m *Moving) Arriving() *Entry { return cmp.Or(m.to.Arriving(), m.from.Arriving()) }

// Seen implements Log.
func (m *Moving) Seen(ctx context.Context) (Position, error) {
	return atCurrent(ctx, m, func(l *Etcd) (Position, error) {
		seen, err := l.Seen(ctx)
		if l == m.from && errors.Is(err, ErrMoved) {
			return m.seenAtSeal(ctx)
		}
		return seen, err
	})
}

// seenAtSeal returns the sealed head if the new etcd is known to have handed out nothing, and otherwise ErrMoved.
// So a search needs no leader and no disk during the switch either.
func (m *Moving) seenAtSeal(ctx context.Context) (Position, error) {
	seen, err := m.to.Seen(ctx)
	if err != nil || seen != (Position{}) {
		return Position{}, ErrMoved
	}
	// The claim is read afterwards, since another etcd, or one that has lost its disk, has handed out nothing either.
	claim, claimErr := m.to.readOnceSet(ctx, claimKey)
	end, endErr := m.from.readOnceSet(ctx, sealKey, headKey)
	if claimErr != nil || endErr != nil || !bytes.Equal(valueOf(claim[0]), valueOf(end[0])) {
		return Position{}, ErrMoved
	}
	head, err := decodeHead(end[1])
	if err != nil {
		return Position{}, ErrMoved
	}
	return head, nil
}

// Append implements Log.
func (m *Moving) Append(ctx context.Context, after Position, payload, anchor []byte) (Entry, error) {
	return atCurrent(ctx, m, func(l *Etcd) (Entry, error) { return l.Append(ctx, after, payload, anchor) })
}

// Read implements Log.
func (m *Moving) Read(ctx context.Context, from uint64) ([]Entry, error) {
	return m.current().Read(ctx, from)
}

// Anchor implements Log.
func (m *Moving) Anchor(ctx context.Context) ([]byte, error) {
	return atCurrent(ctx, m, func(l *Etcd) ([]byte, error) { return l.Anchor(ctx) })
}

// Start implements Log.
func (m *Moving) Start(ctx context.Context, entry Entry, anchor []byte) error {
	return m.current().Start(ctx, entry, anchor)
}

// Trim implements Log.
func (m *Moving) Trim(ctx context.Context, through uint64) error {
	return m.current().Trim(ctx, through)
}

// Members implements Log.
func (m *Moving) Members(ctx context.Context) []Member { return m.current().Members(ctx) }

// NextMembers describes the new etcd.
func (m *Moving) NextMembers(ctx context.Context) []Member { return m.to.Members(ctx) }

func (m *Moving) current() *Etcd {
	if m.HasMoved() {
		return m.to
	}
	return m.from
}

// Follow implements Log.
func (m *Moving) Follow(ctx context.Context, after Position, each func(Entry) error) error {
	var stop error
	untilArrival, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(m.arrived, cancel)()
	if !m.HasMoved() {
		err := m.from.Follow(untilArrival, after, func(entry Entry) error {
			after, stop = entry.Position, each(entry)
			return stop
		})
		if stop != nil || !errors.Is(err, ErrMoved) && !m.HasMoved() {
			return err
		}
	}
	for !m.HasMoved() {
		if err := m.finish(untilArrival); isFinal(err) {
			return err
		}
		if !wait.Sleep(untilArrival, retryPause) && ctx.Err() != nil {
			return ctx.Err()
		}
	}
	return m.to.Follow(ctx, after, each)
}
