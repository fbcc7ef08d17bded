package ingest

import (
	"context"
	"log/slog"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/spur-search/spur/internal/base/fading"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// leastPackers share the peak. One that fails then delays a quarter of the pushes.
	leastPackers = 4
	// packerBytes a second take a tenth of a core to receive, compress and store. The peak has under three times as many.
	packerBytes = 12 << 20
	// rateMemory is about how long a gateway's bytes a second are averaged over.
	rateMemory = 2 * time.Second
	// A packer is pinged each time that a part has waited for pingAfter more, and has pingTime to answer. So a slow store isn't taken for a silent packer.
	pingAfter, pingTime = 300 * time.Millisecond, 300 * time.Millisecond
	// Once it has waited for storeTime, the packer also gets that long to read the store, if this gateway can.
	storeTime = time.Second
	// A packer that has failed gets both tests every avoidFor, until it passes.
	avoidFor = 3 * time.Second
)

// packers says which gateway stores this one's small pushes.
//
// A store is limited by its requests far more than by its bytes. If each gateway made its own groups, the same pushes would make
// more objects with each gateway that is added, and each feeder would read each of those. So the gateways are cut, in their
// order, into a few runs, and the first of each is its packer: the others send it their parts, and it groups them with its own.
// There are four packers, or two, four or more times as many if the bytes call for that. In an import each gateway is its own.
//
// A packer is only a shortcut, so nobody has to agree on them. Each gateway takes its own traffic for everyone's. Doubling the
// count only splits the runs, so those who differ still mostly choose the same. A part that its packer fails to store is stored
// here, and the next gateway of the run stands in. The push lands only through its own gateway, and the leader looks for its objects as ever.
type packers struct {
	self   string
	dial   func(address string) wire.PackerClient
	store  objstore.Store
	isSlow func(address string) bool
	// tests holds those that are under way, so that all who ask at once share one.
	tests singleflight.Group

	mu sync.Mutex
	// gateways is in order of address.
	gateways []string
	// avoided says when each packer that has failed is next tested.
	avoided map[string]time.Time
	// bytes counts those of this gateway's small pushes.
	bytes fading.Value
}

// ListGateways takes the addresses of all gateways, sorted. Until then, this one stores all of its own pushes.
func (in *Ingester) ListGateways(addresses []string) {
	in.packers.mu.Lock()
	defer in.packers.mu.Unlock()
	in.packers.gateways = addresses
}

// The caller of rate, needed, count and interval holds mu.

// rate returns this gateway's bytes a second.
func (p *packers) rate(now time.Time) float64 {
	return p.bytes.At(now, fading.Exponential(rateMemory)) / rateMemory.Seconds()
}

// needed returns the cluster's bytes a second, in packerBytes.
func (p *packers) needed(now time.Time) float64 {
	return p.rate(now) * float64(len(p.gateways)) / packerBytes
}

// count returns how many packers there should be.
func (p *packers) count(now time.Time) int {
	count := leastPackers
	for float64(count) < p.needed(now) && count < len(p.gateways) {
		count *= 2
	}
	return min(count, len(p.gateways))
}

func (p *packers) interval(now time.Time) time.Duration {
	forBytes := time.Duration(max(0, p.needed(now)-leastPackers) * float64(importInterval))
	return min(time.Duration(p.count(now))*clusterInterval+forBytes, mostClusterInterval)
}

// leastInterval returns how far apart this gateway's groups should be, for the store to get no more of them from many packers than from a few.
func (p *packers) leastInterval() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.interval(time.Now())
}

// largestShared returns the size up to which a part joins a group. An import's groups are so large that a larger one than usual hardly delays the others.
func (p *packers) largestShared() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	usualGroup := int(p.rate(now) * p.interval(now).Seconds())
	return min(max(shareBytes, usualGroup), groupBytes/2)
}

// choose returns the packer for a part of so many bytes, or "" if it is this gateway.
func (p *packers) choose(bytes int, marker *wire.StoreMarker) string {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	p.bytes.Add(float64(bytes), now, fading.Exponential(rateMemory))
	own, listed := slices.BinarySearch(p.gateways, p.self)
	if !listed {
		return ""
	}
	count, all := p.count(now), len(p.gateways)
	run := own * count / all
	first := int(math.Ceil(float64(run*all) / float64(count)))
	for _, address := range p.gateways[first:own] {
		if p.isSlow != nil && p.isSlow(address) {
			continue
		}
		nextTest, isAvoided := p.avoided[address]
		if !isAvoided {
			return address
		}
		if now.After(nextTest) {
			p.avoided[address] = now.Add(avoidFor)
			go p.trustIfWell(address, marker)
		}
	}
	return ""
}

func (p *packers) trustIfWell(address string, marker *wire.StoreMarker) {
	if !p.answers(address) || !p.keepsUpWithStore(address, marker) {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.avoided, address)
}

func (p *packers) avoid(address string, cause error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if _, isAvoided := p.avoided[address]; !isAvoided {
		slog.Info("another gateway isn't given pushes to store for a while", "gateway", address, "error", cause)
	}
	p.avoided[address] = time.Now().Add(avoidFor)
}

func (p *packers) answers(address string) bool {
	_, err, _ := p.tests.Do("ping "+address, func() (any, error) {
		ctx, cancel := context.WithTimeout(context.Background(), pingTime)
		defer cancel()
		return p.dial(address).Ping(ctx, &wire.Empty{})
	})
	return err == nil
}

// keepsUpWithStore is false if the store answers this gateway in time, and not a packer.
func (p *packers) keepsUpWithStore(address string, marker *wire.StoreMarker) bool {
	keepsUp, _, _ := p.tests.Do("store "+address, func() (any, error) {
		theirs, cancel := context.WithTimeout(context.Background(), storeTime)
		defer cancel()
		if _, err := p.dial(address).ReadMarker(theirs, marker); err == nil {
			return true, nil
		}
		ours, cancel := context.WithTimeout(context.Background(), storeTime/2)
		defer cancel()
		return archive.CheckMarker(ours, p.store, marker) != nil, nil
	})
	return keepsUp.(bool)
}

// watch returns once ctx has ended, or the packer has failed a test.
func (p *packers) watch(ctx context.Context, address string, marker *wire.StoreMarker) {
	lastRead := time.Now()
	for p.answers(address) && wait.Sleep(ctx, pingAfter) {
		if time.Since(lastRead) < storeTime {
			continue
		}
		if !p.keepsUpWithStore(address, marker) {
			return
		}
		lastRead = time.Now()
	}
}

// send waits for as long as the packer is well. If it fails, that one is avoided.
func (p *packers) send(ctx context.Context, address string, part *wire.PushPart) (*wire.PackedPart, error) {
	waiting, giveUp := context.WithCancel(ctx)
	defer giveUp()
	defer time.AfterFunc(pingAfter, func() {
		p.watch(waiting, address, part.Before.StoreMarker)
		giveUp()
	}).Stop()
	packed, err := p.dial(address).Pack(waiting, part)
	if err != nil && ctx.Err() == nil {
		p.avoid(address, err)
	}
	return packed, err
}
