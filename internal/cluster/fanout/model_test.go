package fanout

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/spur-search/spur/internal/rpc/mux"
	"github.com/spur-search/spur/internal/wire"
)

// This is a model of 459 machines of one core under the real routers of 15 owners, on a virtual clock. It compares placements.
//
//	go test ./internal/cluster/fanout -run Model -v -placements ring,trade1.4,weigh,trade1.4+empty0.05,three -rate 300 -seeds 3

var (
	modelPlacements = flag.String("placements", "", "the placements to compare")
	modelRate       = flag.Float64("rate", 300, "wide searches a second")
	modelSeeds      = flag.Int("seeds", 3, "sets of machines")
	modelSearches   = flag.Int("searches", 1500, "searches in each run")
	modelNoisy      = flag.Bool("noisy", false, "30% of machines are on busy hosts, and not one in eight")
	modelStolen     = flag.Float64("stolen", 2, "how many times stolen time counts in a machine's slowness")
	modelZone       = flag.Bool("zone", false, "a zone is lost")
)

const modelMachines, modelShards, modelOwners = 459, 2016, 15

type modelMachine struct {
	name, zone    string
	slow, stolen  float64
	held          int
	mu            sync.Mutex
	random        *rand.Rand
	free, nextFit time.Duration
	lastPacket    time.Duration
	flight        time.Duration
	timers        map[*mux.Call]*time.Timer
	calls, busy   float64
}

// slowness is what the machine would measure: its processor's, and its time stolen beside its time at work.
func (m *modelMachine) slowness() float64 { return m.slow + *modelStolen*m.stolen/0.4 }

func (m *modelMachine) IsCutOff() bool { return false }

func (m *modelMachine) Abandon(c *mux.Call) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if timer := m.timers[c]; timer != nil {
		timer.Stop()
		delete(m.timers, c)
	}
}

func (m *modelMachine) Start(c *mux.Call) {
	var shards []uint32
	var answer []byte
	if req, ok := c.Request.(*wire.SearchRequest); ok {
		shards = slices.Clone(req.Shards)
		answer, _ = (&wire.Scans{Answered: shards}).MarshalVT()
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	var wait time.Duration
	if !c.SendAt.IsZero() {
		wait = max(0, time.Until(c.SendAt))
	}
	m.timers[c] = time.AfterFunc(wait, func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		if m.timers[c] == nil {
			return
		}
		m.timers[c] = time.AfterFunc(m.book(len(shards)), func() {
			m.mu.Lock()
			wanted := m.timers[c] != nil
			delete(m.timers, c)
			m.mu.Unlock()
			if wanted {
				c.Done(answer, nil)
			}
		})
	})
}

func (m *modelMachine) book(shards int) time.Duration {
	now, work := clock(), 0.0
	if now != m.lastPacket {
		m.lastPacket, work = now, 400e3
		m.flight = time.Duration(3.5e6 * math.Exp(0.4*m.random.NormFloat64()))
	}
	if shards > 0 {
		work += (210e3 + 390e3*float64(shards)/8.8) * math.Exp(m.random.NormFloat64()-0.5)
		m.calls++
	}
	upkeep := 0.12 * m.slow * float64(m.held) / 8.8
	work *= m.slow / (1 - upkeep)
	m.busy += work
	fit := func() float64 { return m.random.ExpFloat64() * (5e6 + 35e6*m.stolen) }
	m.free = max(m.free, now) + time.Duration(work)
	for m.nextFit <= m.free {
		length := time.Duration(fit())
		begins := m.nextFit
		if ends := begins + length; ends > now {
			m.free += ends - max(begins, now)
		}
		m.nextFit = begins + length + time.Duration(fit()*(1-m.stolen)/m.stolen)
	}
	return m.free - now + m.flight
}

func modelPool(seed uint64) []*modelMachine {
	random := rand.New(rand.NewPCG(seed, 7))
	pool := make([]*modelMachine, modelMachines)
	slowShare := 0.125
	if *modelNoisy {
		slowShare = 0.3
	}
	for i := range pool {
		m := &modelMachine{name: fmt.Sprint(i), zone: fmt.Sprint(i % 3), slow: 0.7 + 0.7*random.Float64(), stolen: 0.005 + 0.05*random.Float64()}
		if random.Float64() < slowShare {
			m.stolen = 0.1 + 0.42*math.Pow(random.Float64(), 1.5)
		}
		m.random, m.timers, m.nextFit = rand.New(rand.NewPCG(seed, uint64(i))), map[*mux.Call]*time.Timer{}, clock()
		pool[i] = m
	}
	return pool
}

// modelPlace returns each shard's machines.
func modelPlace(name string, pool []*modelMachine) (holders [][]*modelMachine) {
	ring, n := slices.Clone(pool), len(pool)
	bySlowness := slices.SortedFunc(slices.Values(pool), func(a, b *modelMachine) int { return cmp.Compare(a.slowness(), b.slowness()) })
	median := bySlowness[n/2].slowness()
	var limit, share float64
	for part := range strings.SplitSeq(name, "+") {
		_, _ = fmt.Sscanf(part, "trade%f", &limit)
		_, _ = fmt.Sscanf(part, "empty%f", &share)
	}
	if limit > 0 {
		isSlow := func(i int) bool { return ring[(i+n)%n].slowness() > limit*median }
		for i := range n {
			if !isSlow(i) || !isSlow(i+1) {
				continue
			}
			best := -1
			for j := (i + 1) % 3; j < n; j += 3 {
				if max(ring[(j+n-1)%n].slowness(), ring[(j+1)%n].slowness()) <= 1.2*median && ring[j].slowness() <= 1.2*median && (best < 0 || ring[j].slowness() < ring[best].slowness()) {
					best = j
				}
			}
			if best >= 0 {
				ring[(i+1)%n], ring[best] = ring[best], ring[(i+1)%n]
			}
		}
	}
	worst := bySlowness[n-int(share*float64(n)):]
	for shard := range modelShards {
		i := shard * n / modelShards
		pair := []*modelMachine{ring[i], ring[(i+1)%n]}
		if name == "three" {
			pair = ring[i/3*3 : i/3*3+3]
		}
		for side, heir := range []*modelMachine{ring[(i+n-1)%n], ring[(i+2)%n]} {
			if slices.Contains(worst, pair[side]) && !slices.Contains(worst, heir) && heir.zone != pair[1-side].zone {
				pair[side] = heir
			}
		}
		holders = append(holders, pair)
	}
	if name == "weigh" {
		// Each zone's two thirds of the shards are cut in proportion to its machines' speeds. That is the best that weights can do, and moves nearly all.
		holders = make([][]*modelMachine, modelShards)
		for zone := range 3 {
			var own []int
			for shard := range modelShards {
				if (shard*n/modelShards+2)%3 != zone {
					own = append(own, shard)
				}
			}
			total, before := 0.0, 0.0
			for i := zone; i < n; i += 3 {
				total += 1 / pool[i].slowness()
			}
			for i := zone; i < n; i += 3 {
				after := before + 1/pool[i].slowness()
				for _, shard := range own[int(before/total*float64(len(own))+0.5):int(after/total*float64(len(own))+0.5)] {
					holders[shard] = append(holders[shard], pool[i])
				}
				before = after
			}
		}
	}
	return holders
}

func TestModel(t *testing.T) {
	if *modelPlacements == "" {
		t.Skip("it only prints figures")
	}
	for name := range strings.SplitSeq(*modelPlacements, ",") {
		line := fmt.Sprintf("%-22s", name)
		for seed := range *modelSeeds {
			bubble(t, func(t *testing.T) { line += runModel(t, name, uint64(seed)) })
		}
		fmt.Println(line)
	}
}

func runModel(t *testing.T, name string, seed uint64) string {
	pool := modelPool(seed)
	holders, first := modelPlace(name, pool), modelPlace("ring", pool)
	layout := &wire.Map{Cluster: &wire.Cluster{Shards: modelShards, Replicas: uint32(len(holders[0]))}}
	byName, moved := map[string]*modelMachine{}, 0
	for _, m := range pool {
		byName[m.name] = m
		layout.Nodes = append(layout.Nodes, &wire.Node{Name: m.name, Machine: m.name, Address: m.name, Zone: m.zone, Down: *modelZone && m.zone == "0"})
	}
	for shard, machines := range holders {
		placement := &wire.Placement{Shard: uint32(shard)}
		for _, m := range machines {
			m.held++
			if !slices.Contains(first[shard], m) {
				moved++
			}
			if !*modelZone || m.zone != "0" {
				placement.Nodes = append(placement.Nodes, m.name)
			}
		}
		for _, m := range machines {
			if *modelZone && m.zone == "0" {
				placement.Nodes = append(placement.Nodes, m.name)
			}
		}
		layout.Placements = append(layout.Placements, placement)
	}
	var owners [modelOwners]*Router
	var ranges [modelOwners][]uint32
	for i := range owners {
		owners[i] = newRouter(func(address string) mux.Caller {
			if *modelZone && byName[address].zone == "0" {
				return deadMachine{}
			}
			return byName[address]
		})
		owners[i].Adopt(layout)
	}
	for shard := range uint32(modelShards) {
		route := owners[0].Route(shard)
		ranges[route.index*modelOwners/route.of] = append(ranges[route.index*modelOwners/route.of], shard)
	}
	random, warm := rand.New(rand.NewPCG(seed, 9)), int(*modelRate)
	waits := make([]time.Duration, warm+*modelSearches)
	var searching sync.WaitGroup
	for number := range waits {
		time.Sleep(time.Duration(random.ExpFloat64() / *modelRate * 1e9))
		searching.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			began := clock()
			var parts sync.WaitGroup
			for i, owner := range owners {
				parts.Go(func() {
					req := &wire.SearchRequest{View: &wire.View{User: uint64(number)}, Shards: ranges[i], Limit: 50}
					owner.search(ctx, owner.searchPlan(req, 0).forAnother(), req, req.Shards, modelShards)
				})
			}
			parts.Wait()
			waits[number] = clock() - began
		})
	}
	searching.Wait()
	time.Sleep(3 * pingTimeout)
	calls := 0.0
	for _, m := range pool {
		calls += m.calls / float64(len(waits))
	}
	waits = slices.Sorted(slices.Values(waits[warm:]))
	at := func(q float64) int64 { return waits[int(q*float64(len(waits)))].Milliseconds() }
	return fmt.Sprintf(" | %3d %3d %3d calls %3.0f moved %4d", at(0.5), at(0.9), at(0.99), calls, moved)
}

type deadMachine struct{}

func (deadMachine) Start(*mux.Call)   {}
func (deadMachine) Abandon(*mux.Call) {}
func (deadMachine) IsCutOff() bool    { return true }
