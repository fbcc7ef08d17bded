package feeder

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// keptPages of 1 MiB are about three minutes of the log at peak. They take about four times that once decoded.
	keptPages = 32
	// pageLife is as long as the feed keeps an update at peak. So nobody is sent what the log dropped long ago.
	pageLife = 30 * time.Second
	// pagesPerSecond is over 20 times what the peak writes, and takes a tenth of a catalog's core.
	pagesPerSecond, pageBurst = 5, 16
	// One turn in fairTurnEvery is for the follower that has waited longest. That may slow those furthest behind by a quarter.
	fairTurnEvery = 4
	// pageTimeout outlasts an election among the catalogs.
	pageTimeout = 5 * time.Second
)

var errPageRead = errors.New("the page has come")

// past reads the log from before the feed's updates, for followers that are far behind.
//
// After a power cut that is every replica of the cluster. A stream from a catalog for each would take all of the catalogs'
// cores, and the followers would give up and ask again for ever. So a feeder reads one page at a time, at a bounded rate,
// and all of its followers share the pages. It reads for the one that is furthest behind, since that page serves those just
// ahead too. Some turns go by order of arrival, or a serving replica that lacks a few entries would wait for minutes behind
// those that are being rebuilt. A page that has been asked for is kept even if its follower has left.
type past struct {
	// follow is the catalog client's Follow.
	follow func(ctx context.Context, after uint64, each func([]*wire.Update) error) error
	pace   *rate.Limiter
	// changed fires when a page comes, or the turn to read may have passed to another follower.
	changed wait.Signal

	mu    sync.Mutex
	pages []*page // the oldest first
	// waiting has each waiting follower's epoch, in order of arrival.
	waiting   []uint64
	turns     int
	isReading bool
}

// page is one message of a catalog's stream.
type page struct {
	// restarts is the feed's count when the page was asked for. After a restart, the log may be of another history.
	restarts uint64
	updates  []*update
	expiry   *time.Timer
}

func newPast(follow func(context.Context, uint64, func([]*wire.Update) error) error) *past {
	return &past{follow: follow, pace: rate.NewLimiter(pagesPerSecond, pageBurst)}
}

// after returns at least one update that follows an epoch.
func (p *past) after(ctx context.Context, restarts, epoch uint64) (updates []*update, err error) {
	p.mu.Lock()
	p.waiting = append(p.waiting, epoch)
	p.mu.Unlock()
	hasTurn := false
	defer func() { p.leave(epoch, hasTurn) }()

	err = p.changed.Until(ctx, func() bool {
		updates, hasTurn = p.findOrTakeTurn(restarts, epoch)
		return len(updates) > 0 || hasTurn
	})
	if !hasTurn {
		return updates, err
	}
	shared := context.WithoutCancel(ctx)
	updates, err = p.read(shared, epoch)
	if err != nil {
		return nil, err
	}
	p.keep(&page{restarts: restarts, updates: updates})
	// The pause comes last, so that refusals cost none. After a long outage every follower gets one.
	return updates, p.pace.Wait(shared)
}

func (p *past) findOrTakeTurn(restarts, epoch uint64) (found []*update, hasTurn bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, kept := range slices.Backward(p.pages) {
		updates, _ := following(kept.updates, epoch)
		if kept.restarts == restarts && len(updates) > 0 {
			return updates, false
		}
	}
	if p.isReading || epoch != p.nextToRead() {
		return nil, false
	}
	p.isReading = true
	p.turns++
	return nil, true
}

// nextToRead returns the epoch whose turn it is. The caller holds mu.
func (p *past) nextToRead() uint64 {
	if p.turns%fairTurnEvery == 0 {
		return p.waiting[0]
	}
	return slices.Min(p.waiting)
}

func (p *past) leave(epoch uint64, hadTurn bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	at := slices.Index(p.waiting, epoch)
	p.waiting = slices.Delete(p.waiting, at, at+1)
	if hadTurn {
		p.isReading = false
	}
	if !p.isReading {
		p.changed.Fire()
	}
}

func (p *past) read(ctx context.Context, epoch uint64) ([]*update, error) {
	ctx, cancel := context.WithTimeout(ctx, pageTimeout)
	defer cancel()
	var first []*wire.Update
	err := p.follow(ctx, epoch, func(list []*wire.Update) error {
		if len(list) == 0 {
			return nil
		}
		first = list
		return errPageRead
	})
	if !errors.Is(err, errPageRead) {
		return nil, err
	}
	return decode(first)
}

func (p *past) keep(added *page) {
	defer p.changed.Fire()
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.pages) == keptPages {
		p.pages[0].expiry.Stop()
		p.pages = slices.Delete(p.pages, 0, 1)
	}
	p.pages = append(p.pages, added)
	added.expiry = time.AfterFunc(pageLife, func() { p.drop(added) })
}

func (p *past) drop(expired *page) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.pages = slices.DeleteFunc(p.pages, func(kept *page) bool { return kept == expired })
}
