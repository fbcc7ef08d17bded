package forge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/spur-search/spur/internal/base/wait"
)

// A host says in each answer how much of a rate limit is left, and until when. Three kinds of work share that:
//
//   - What an event has asked for may use all of it, and never waits for long.
//   - A pass, which has a Pacer, leaves a reserve for events. It waits for the next window, and goes on where it was.
//     The passes that renew a lease can't wait long, so the others also leave what those still need in this window.
//   - Spare work takes only what the passes haven't needed so far, so it is spread over the window. An event's may also take the reserve.
const (
	// reserve is the part of a limit that is left to events.
	reserve = 0.1
	// passesPart is kept from spare work at the start of a window, and shrinks to nothing by its end.
	passesPart = 0.7
	// listingsPart is theirs, however much the passes with a deadline claim.
	listingsPart = 0.2
	mostClaimed  = 1 - reserve - listingsPart
	// shortWindow tells a limit by the minute from one by the hour.
	shortWindow = 2 * time.Minute
	// maxPauses is how many long refusals one request waits out. A host that goes on refusing has another reason.
	maxPauses = 2
	// pollRequests is what git sends to list a remote's refs, with the try as a stranger.
	pollRequests = 4
	// pollsToTell is how many polls show whether the host counts them. It is well above the number that can be under way.
	pollsToTell = 100
)

// budget is what a host has last said of one limit, less what has been sent since.
type budget struct {
	limit, left int
	resets      time.Time
	window      time.Duration
	// claimed is the part of each window that the passes with a deadline need, and drawn the requests that they have had of this one.
	claimed float64
	drawn   int
	// rescued counts the requests of this window that spare work has taken from the reserve.
	rescued int
	// polls have begun since the host said that leftBefore was left. ignoresPolls says that the last such polls cost nothing.
	polls, leftBefore int
	ignoresPolls      bool
}

func limitHeader(header http.Header, name string) (int64, error) {
	return strconv.ParseInt(cmp.Or(header.Get("X-RateLimit-"+name), header.Get("RateLimit-"+name)), 10, 64)
}

// noteBudget takes the header of any answer.
func (l *Limits) noteBudget(name string, header http.Header) {
	limit, noLimit := limitHeader(header, "Limit")
	left, noLeft := limitHeader(header, "Remaining")
	reset, noReset := limitHeader(header, "Reset")
	if errors.Join(noLimit, noLeft, noReset) != nil || limit <= 0 {
		return
	}
	hostsNow, err := http.ParseTime(header.Get("Date"))
	if err != nil {
		hostsNow = time.Now()
	}
	rest := min(time.Unix(reset, 0).Sub(hostsNow), time.Hour+time.Second)
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.budgets == nil {
		l.budgets = map[string]*budget{}
	}
	b := cmp.Or(l.budgets[name], &budget{window: time.Minute})
	b.renewIfDue()
	b.limit, b.left, b.resets = int(limit), int(left), time.Now().Add(rest)
	if rest > shortWindow {
		b.window = time.Hour
	}
	switch spent := b.leftBefore - b.left; {
	case spent < 0:
		b.polls, b.leftBefore = 0, b.left
	case b.polls >= pollsToTell:
		b.ignoresPolls, b.polls, b.leftBefore = spent < b.polls/2, 0, b.left
	}
	l.budgets[name] = b
}

func (b *budget) renewIfDue() {
	if !time.Now().Before(b.resets) {
		b.left, b.resets, b.polls, b.leftBefore = b.limit, time.Now().Add(b.window), 0, b.limit
		b.drawn, b.rescued = 0, 0
	}
}

// free is the part of the limit that is left, beyond what is left of the reserve.
func (b *budget) free() float64 { return float64(b.left+b.rescued)/float64(b.limit) - reserve }

// draw is take for one request of a pass with a deadline.
func (b *budget) draw() (pause time.Duration) {
	b.renewIfDue()
	if b.free() <= 0 || float64(b.drawn) >= mostClaimed*float64(b.limit) {
		return time.Until(b.resets)
	}
	b.left--
	b.drawn++
	return 0
}

// take counts some requests as sent, or else returns how long they must wait. kept is the part of the limit that
// they must leave to all passes at the start of a window. The host's last word may not have counted the requests that are under way.
func (b *budget) take(requests int, kept float64) (pause time.Duration) {
	b.renewIfDue()
	rest := time.Until(b.resets)
	free := b.free() - float64(requestsAtOnce)/float64(b.limit) - max(b.claimed-float64(b.drawn)/float64(b.limit), 0)
	if free <= 0 {
		return rest
	}
	if kept > 0 {
		kept = max(kept-b.claimed, listingsPart)
		pause = rest - time.Duration(free/kept*float64(b.window))
	}
	if pause > 0 {
		return pause
	}
	b.left -= requests
	return 0
}

// takeForEvent is take for one request of spare work that an event has asked for.
func (b *budget) takeForEvent() (pause time.Duration) {
	pause = b.take(1, passesPart)
	if pause > 0 && b.left > 0 && float64(b.rescued) < reserve*float64(b.limit) {
		b.left--
		b.rescued++
		return 0
	}
	return pause
}

// pace waits until take admits a request. That is called with the lock held, and only if the host has described the limit.
func (l *Limits) pace(ctx context.Context, name string, take func(*budget) time.Duration) error {
	for {
		var pause time.Duration
		l.mu.Lock()
		l.followToken()
		if b := l.budgets[name]; b != nil {
			pause = take(b)
		}
		l.mu.Unlock()
		if pause == 0 {
			return nil
		}
		if !pacerOf(ctx).mayWait(ctx, pause) {
			return fmt.Errorf("%s: %w, but for what is kept for removals, until %s", name, ErrLimited, time.Now().Add(pause).Format(time.TimeOnly))
		}
		pacerOf(ctx).noteWait(name, pause)
		if !wait.Sleep(ctx, min(pause, tokenPoll)) {
			return ctx.Err()
		}
	}
}

// AwaitPoll returns once git may poll one more of the organisation's repositories, or the context has ended.
// Only a GitLab's limit by the hour counts git's requests, and its answers show whether it does.
func (o *Org) AwaitPoll(ctx context.Context) {
	if o.Kind != GitLab {
		return
	}
	_ = o.account.limits.pace(ctx, o.endpoint().Host, func(b *budget) (pause time.Duration) { // The poll finds its context ended.
		if b.window > shortWindow && !b.ignoresPolls {
			pause = b.take(pollRequests, passesPart)
		}
		if pause == 0 {
			b.polls++
		}
		return pause
	})
}

// Pacer keeps one kind of pass within a host's rate limits. Set its fields before its first use. It is then safe for concurrent use.
type Pacer struct {
	// Waits has a request wait for the next window, where it would use the reserve. Otherwise it fails, unless that is soon.
	Waits bool
	// Within, if set, is a deadline: a pass must be possible once in each such time. Other work then leaves it what the last one took.
	Within time.Duration
	// IsSpare is for an event whose GraphQL queries may be many. Those leave the passes their part, and its other requests never wait.
	IsSpare bool
	// OutlastsRefusals has it wait out a long pause that the host demands, as when another program has used up the token's limit.
	OutlastsRefusals bool
	// OnWait, unless it is nil, hears of each long wait.
	OnWait func(limit string, until time.Time)

	mu sync.Mutex
	// spent has the time in which each hourly limit gives back what has been used of it. spentBefore has that of the last pass.
	spent, spentBefore map[string]time.Duration
	toldUntil          time.Time
}

type pacerKey struct{}

// Context returns one whose requests are paced.
func (p *Pacer) Context(ctx context.Context) context.Context {
	return context.WithValue(ctx, pacerKey{}, p)
}

// pacerOf returns nil for the requests of an event.
func pacerOf(ctx context.Context) *Pacer {
	p, _ := ctx.Value(pacerKey{}).(*Pacer)
	return p
}

// Spent returns the time in which the most used limit by the hour gives back what the requests since the last call have taken.
func (p *Pacer) Spent() (longest time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, spent := range p.spent {
		longest = max(longest, spent)
	}
	p.spent, p.spentBefore = nil, p.spent
	return longest
}

// admit returns once a request may be sent. The pacer may be nil.
func (p *Pacer) admit(ctx context.Context, l *Limits, name string, isGraph bool) error {
	if p == nil || p.IsSpare && !isGraph {
		return nil
	}
	return l.pace(ctx, name, func(b *budget) (pause time.Duration) {
		switch {
		case p.Within > 0:
			pause = b.draw()
		case p.IsSpare:
			pause = b.takeForEvent()
		default:
			pause = b.take(1, 0)
		}
		if pause == 0 && b.window > shortWindow {
			p.count(name, b)
		}
		return pause
	})
}

// count notes a request against a limit by the hour, and renews the pacer's claim on that.
func (p *Pacer) count(name string, b *budget) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.spent == nil {
		p.spent = map[string]time.Duration{}
	}
	p.spent[name] += b.window / time.Duration(b.limit)
	if p.Within > 0 {
		b.claimed = min(float64(max(p.spent[name], p.spentBefore[name]))/float64(p.Within), mostClaimed)
	}
}

// outlast waits out a refusal, and reports whether it has. The pacer may be nil.
func (p *Pacer) outlast(ctx context.Context, l *Limits, name string) bool {
	if p == nil || !p.OutlastsRefusals {
		return false
	}
	for {
		pause := time.Until(l.pausedUntil(name))
		if pause <= 0 {
			return true
		}
		if !p.mayWait(ctx, pause) {
			return false
		}
		p.noteWait(name, pause)
		if !wait.Sleep(ctx, min(pause, tokenPoll)) {
			return false
		}
	}
}

// mayWait is false for a pause that would hold up other work, or outlast the request's deadline. The pacer may be nil.
func (p *Pacer) mayWait(ctx context.Context, pause time.Duration) bool {
	if deadline, ok := ctx.Deadline(); ok && pause > time.Until(deadline) {
		return false
	}
	return p == nil || p.Waits || pause <= maxWait
}

// noteWait tells once of a wait that many requests share. The pacer may be nil.
func (p *Pacer) noteWait(name string, pause time.Duration) {
	if p == nil || p.OnWait == nil || pause <= maxWait {
		return
	}
	until := time.Now().Add(pause)
	p.mu.Lock()
	defer p.mu.Unlock()
	if until.Sub(p.toldUntil) > maxWait {
		p.toldUntil = until
		p.OnWait(name, until)
	}
}
