package searcher

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// A user goes on probation for a regex that is refused or verifies costlyBytes, or
	// for running more than greedy regexes at once while someone else is searching.
	costlyBytes = 64 << 20
	greedy      = 4
	probation   = 2 * time.Second
	// company is how recently another user must have searched to count.
	company = time.Second
	// On probation, a regex that verified weakBytes is followed by a rest of restFactor times its length.
	weakBytes  = 256 << 10
	restFactor = 3
	maxRest    = 400 * time.Millisecond
)

// lanes keeps one user's regexes from crowding out everyone else. On probation they
// run one at a time. That user's literals, and other users, don't wait.
type lanes struct {
	mu     sync.Mutex
	byUser map[uint64]*lane
	// last is who searched last, and changed is when that was last someone new.
	last    uint64
	changed time.Time
}

// lane is kept while a user has regexes in flight or is on probation.
type lane struct {
	regexes int
	turn    *semaphore.Weighted
	until   time.Time
}

// pass is one regex in its lane. A plain search has the nil pass.
type pass struct {
	*lanes
	user uint64
	lane *lane
	// began is when it got the lane's turn, or zero if it needed none.
	began time.Time
}

func newLanes() *lanes { return &lanes{byUser: map[uint64]*lane{}} }

// enter reports whether the search may go on. If so, it must leave.
func (ls *lanes) enter(ctx context.Context, user uint64, plain bool, patience time.Duration) (*pass, bool) {
	now := time.Now()
	ls.mu.Lock()
	if user != ls.last && ls.last != 0 {
		ls.changed = now
	}
	if ls.last = user; plain {
		ls.mu.Unlock()
		return nil, true
	}
	l := ls.byUser[user]
	if l == nil {
		l = &lane{turn: semaphore.NewWeighted(1)}
		ls.byUser[user] = l
	}
	if l.regexes++; l.regexes > greedy && now.Sub(ls.changed) < company {
		l.until = now.Add(probation)
	}
	restrained := now.Before(l.until)
	ls.mu.Unlock()

	p := &pass{lanes: ls, user: user, lane: l}
	if restrained {
		if !acquire(ctx, l.turn, patience) {
			p.leave(0, false)
			return nil, false
		}
		p.began = time.Now()
	}
	return p, true
}

func (p *pass) leave(verified uint64, refused bool) {
	if p == nil {
		return
	}
	now := time.Now()
	p.mu.Lock()
	defer p.mu.Unlock()
	if refused || verified >= costlyBytes {
		p.lane.until = now.Add(probation)
	}
	if !p.began.IsZero() && verified >= weakBytes && now.Sub(p.changed) < company {
		time.AfterFunc(min(restFactor*now.Sub(p.began), maxRest), func() { p.lane.turn.Release(1) })
	} else if !p.began.IsZero() {
		p.lane.turn.Release(1)
	}
	p.lane.regexes--
	p.forget()
}

// forget drops an idle lane, now or when its probation ends. The caller holds the lock.
func (p *pass) forget() {
	switch left := time.Until(p.lane.until); {
	case p.lane.regexes > 0 || p.byUser[p.user] != p.lane:
	case left <= 0:
		delete(p.byUser, p.user)
	default:
		time.AfterFunc(left, func() {
			p.mu.Lock()
			defer p.mu.Unlock()
			p.forget()
		})
	}
}
