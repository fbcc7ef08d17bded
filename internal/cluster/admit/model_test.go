package admit

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// station is anything at which work queues: cores, a link or a disk. It does high-priority work in the order of
// arrival. Low-priority work gets what is left, and at least a fifth, as in a shard process. The model's lock guards it.
type station struct {
	// search and push are the work that each brings.
	search, push time.Duration
	// stolen is the share of the time in which it stands still, for 20 ms on average.
	stolen float64

	high time.Duration
	// lanes has the low-priority work of light callers' brief rounds, and then all other.
	lanes           [2]lane
	asOf, nextStall time.Time
}

type lane struct{ left, done time.Duration }

func (s *station) low() time.Duration { return s.lanes[0].left + s.lanes[1].left }

func (s *station) drain(until time.Time) {
	passed := max(0, until.Sub(s.asOf))
	low := min(s.low(), max(passed/5, min(s.lanes[0].left, passed*4/5), passed-s.high))
	s.high, s.asOf = max(0, s.high-passed+low), until
	first := min(s.lanes[0].left, max(low*5/6, low-s.lanes[1].left))
	for i, served := range []time.Duration{first, low - first} {
		s.lanes[i] = lane{s.lanes[i].left - served, s.lanes[i].done + served}
	}
}

func (s *station) advance(random *rand.Rand) {
	const stall = float64(20 * time.Millisecond)
	now := time.Now()
	if s.asOf.IsZero() {
		s.asOf, s.nextStall = now, now
	}
	for s.stolen > 0 && s.nextStall.Before(now) {
		s.drain(s.nextStall)
		s.high += time.Duration(random.ExpFloat64() * stall)
		s.nextStall = s.nextStall.Add(time.Duration(random.ExpFloat64() * stall / s.stolen))
	}
	s.drain(now)
}

// book returns how long some more high-priority work waits before it begins.
func (s *station) book(work time.Duration, random *rand.Rand) time.Duration {
	s.advance(random)
	wait := s.high + max(min(s.low(), s.high/4), min(s.lanes[0].left, 4*s.high))
	s.high += work
	return wait
}

// scene is a cluster, and what is sent to it. Each gateway and each shard machine has a copy of the stations that are given.
type scene struct {
	gateways, machines                  int
	gateway, link, catalog, shard, disk station
	// threads is how many cores a gateway takes itself to have, if more than one.
	threads int
	// uneven gives machines the stalls of a shared pool: 4% of the time on most, and up to 40% on some.
	uneven bool
	// lacksTwins says that no call can be hedged.
	lacksTwins bool
	// narrow is the share of the searches that ask only one machine of the later half.
	narrow float64
	// hidden is each search's time inside a shard that fills no core, and laterRound the further work of every tenth.
	hidden, laterRound time.Duration

	// searches a second come for length, after a calm time with before a second. They are from so many users, or from ever new ones.
	before, searches, users, pushes int
	length                          time.Duration
	// flooders each have connections that send one costly search after another, which has floodWork on every machine.
	flooders, connections int
	floodWork             time.Duration
	// agents are 30 callers who together send so many ordinary searches a second, beside the others.
	agents int
	// event happens as the calm time ends.
	event func(*model)
}

// model plays a scene on a virtual clock, through real queues.
type model struct {
	scene
	queues []*Queue

	mu                          sync.Mutex
	random                      *rand.Rand
	cores, links, shards, disks []station
	// distance is added to each call to a shard. The last machine is slow by sickness.
	distance, sickness time.Duration
	calmEnds           time.Time
	outcome
}

// outcome is what became of the searches and pushes that came after the calm time.
type outcome struct {
	// good were answered within a second, and late were admitted and weren't.
	good, refusals []time.Duration
	late, pushed   int
	// longestQueued is the longest that an admitted search waited for its place.
	longestQueued time.Duration
	// firstRefusal counts from the end of the calm time, and pushedAt has the same for each push.
	firstRefusal time.Duration
	pushedAt     []time.Duration
	// after has the state of a gateway's queue, a few seconds later.
	after State
}

func quantile(times []time.Duration, q float64) time.Duration {
	if len(times) == 0 {
		return 0
	}
	slices.Sort(times)
	return times[int(q*float64(len(times)-1))].Round(time.Millisecond)
}

func (o outcome) String() string {
	return fmt.Sprintf("%d good (p50 %v, p99 %v, queued %v), %d late, %d refused (p50 %v), %d pushes", len(o.good), quantile(o.good, 0.5),
		quantile(o.good, 0.99), o.longestQueued.Round(time.Millisecond), o.late, len(o.refusals), quantile(o.refusals, 0.5), o.pushed)
}

// turn orders a search or a pusher among those that would act at one instant. The scheduler would order them by chance, and
// the outcome of a scene would then differ from run to run. Each acts only at its own nanosecond of a short cycle.
type turn int64

// Each kind of sender numbers its turns from 0.
const (
	ordinaryTurn turn = iota
	earlierTurn
	flooderTurn
	agentTurn
	pusherTurn
	turnKinds
)

// turnCycle has a nanosecond for each search that can be in flight.
const turnCycle = 4096 * turnKinds

func turnOf(kind turn, number int) turn { return (kind + turn(number)*turnKinds) % turnCycle }

// sleep lasts until the first turn after some time.
func (own turn) sleep(least time.Duration) {
	least = max(0, least)
	ends := turn(time.Now().Add(least).UnixNano()) % turnCycle
	time.Sleep(least + time.Duration((own+turnCycle-ends)%turnCycle))
}

const calmTime, briefRound = 2 * time.Second, 25 * time.Millisecond

func (s scene) play(t *testing.T) (played outcome) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(max(1, s.threads)))
	synctest.Test(t, func(t *testing.T) {
		m := newModel(s)
		ctx, cancel := context.WithTimeout(t.Context(), calmTime+s.length)
		defer cancel()
		var all sync.WaitGroup
		m.offer(&all, s.before, calmTime, func(i int) { m.search(earlierTurn, i, user(fmt.Sprint("earlier", i)), 0, new(outcome)) })
		if s.event != nil {
			m.locked(func() { s.event(m) })
		}
		for i := range s.flooders * s.connections {
			all.Go(func() {
				for ctx.Err() == nil {
					m.search(flooderTurn, i, user(fmt.Sprint("flooder", i%s.flooders)), s.floodWork, new(outcome))
				}
			})
		}
		all.Go(func() {
			m.offer(&all, s.agents, s.length, func(i int) { m.search(agentTurn, i, user(fmt.Sprint("agent", i%30)), 0, new(outcome)) })
		})
		for i := range m.queues {
			all.Go(func() { m.push(ctx, i) })
		}
		m.offer(&all, s.searches, s.length, func(i int) {
			name := i
			if s.users > 0 {
				name %= s.users
			}
			m.search(ordinaryTurn, i, user(fmt.Sprint(name)), 0, &m.outcome)
		})
		all.Wait()
		time.Sleep(2 * time.Second)
		played = m.outcome
		played.after = m.queues[0].State()
	})
	t.Log(played)
	return played
}

func newModel(s scene) *model {
	m := &model{scene: s, random: rand.New(rand.NewPCG(1, 2)), calmEnds: time.Now().Add(calmTime)}
	copies := func(of station, count int) []station { return slices.Repeat([]station{of}, count) }
	m.cores, m.links, m.shards, m.disks = copies(s.gateway, s.gateways), copies(s.link, s.gateways), copies(s.shard, s.machines), copies(s.disk, s.machines)
	for _, pool := range [][]station{m.cores, m.shards} {
		for i := range pool {
			if s.uneven {
				pool[i].stolen = []float64{0.04, 0.18, 0.04, 0.04, 0.04, 0.18, 0.04, 0.04, 0.04, 0.18, 0.04, 0.04, 0.04, 0.18, 0.04, 0.4}[i%16]
			}
		}
	}
	for i := range s.gateways {
		q := New()
		q.Watch(func() time.Duration { return m.book(&m.cores[i], 0) })
		q.CountGateways(s.gateways)
		q.Report(Load{Cores: m.clusterCores()})
		m.queues = append(m.queues, q)
	}
	return m
}

func (m *model) clusterCores() float64 { return float64(max(8, 16*(m.machines-4))) }

func (m *model) locked(do func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	do()
}

// book returns how long it is until some more work will be done.
func (m *model) book(s *station, work time.Duration) (took time.Duration) {
	m.locked(func() { took = s.book(work, m.random) + work })
	return took
}

// offer sends searches at random moments, whatever becomes of them.
func (m *model) offer(all *sync.WaitGroup, perSecond int, length time.Duration, search func(i int)) {
	random, ends := rand.New(rand.NewPCG(3, 4)), time.Now().Add(length)
	for i := 0; perSecond > 0 && time.Now().Before(ends); i++ {
		all.Go(func() { search(i) })
		time.Sleep(time.Duration(random.ExpFloat64() * float64(time.Second) / float64(perSecond)))
	}
	time.Sleep(time.Until(ends))
}

// push sends a gateway's pushes, each when it is due and the last has had its turn.
func (m *model) push(ctx context.Context, gateway int) {
	own, due := turnOf(pusherTurn, gateway), time.Now()
	own.sleep(0)
	for m.pushes > 0 && m.queues[gateway].AwaitPushTurn(ctx) == nil && ctx.Err() == nil {
		own.sleep(0)
		m.book(&m.cores[gateway], m.gateway.push)
		m.book(&m.catalog, m.catalog.push)
		for i := range m.shards {
			m.book(&m.shards[i], m.shard.push)
		}
		m.locked(func() { m.pushed, m.pushedAt = m.pushed+1, append(m.pushedAt, time.Since(m.calmEnds)) })
		gap := time.Second * time.Duration(m.gateways) / time.Duration(m.pushes)
		due = due.Add(gap)
		own.sleep(max(gap/4, time.Until(due)))
	}
}

// search is ordinary unless it has further work.
func (m *model) search(kind turn, number int, caller Caller, further time.Duration, counts *outcome) {
	own := turnOf(kind, number)
	own.sleep(0)
	gateway, began := number%m.gateways, time.Now()
	if further == 0 && number/m.gateways%10 == 0 {
		further = m.laterRound
	}
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	ticket, err := m.queues[gateway].Enter(ctx, caller, Need{Work: 2 * time.Millisecond, Begins: true})
	own.sleep(0)
	if err != nil {
		m.locked(func() {
			counts.refusals = append(counts.refusals, time.Since(began))
			counts.firstRefusal = cmp.Or(counts.firstRefusal, time.Since(m.calmEnds))
		})
		return
	}
	defer ticket.Leave()
	queued, deadline := time.Since(began), began.Add(time.Second)
	passGateway := func() time.Duration {
		return m.book(&m.cores[gateway], m.gateway.search/3) + m.book(&m.links[gateway], m.link.search/3)
	}
	begin := passGateway() + m.book(&m.catalog, m.catalog.search)
	own.sleep(begin)
	if m.isNarrow() {
		further = 0
		m.narrowRound(own, ticket, number, begin, passGateway())
	} else {
		m.round(own, gateway, ticket, begin, passGateway(), 0, deadline)
	}
	if further > 0 {
		ticket.Settle(2 * time.Millisecond)
		ctx, cancel := context.WithTimeout(context.Background(), time.Until(deadline)/2)
		defer cancel()
		err = ticket.Reserve(ctx, Need{Work: further * time.Duration(m.machines), Background: further > briefRound})
		own.sleep(0)
		if err == nil {
			m.round(own, gateway, ticket, begin, 0, further, deadline)
		}
	}
	own.sleep(passGateway())
	m.locked(func() {
		counts.longestQueued = max(counts.longestQueued, queued)
		if err == nil && time.Now().Before(deadline) {
			counts.good = append(counts.good, time.Since(began))
		} else {
			counts.late++
		}
	})
}

func (m *model) isNarrow() (narrow bool) {
	m.locked(func() { narrow = m.narrow > 0 && m.random.Float64() < m.narrow })
	return narrow
}

func (m *model) narrowRound(own turn, ticket *Ticket, number int, begin, way time.Duration) {
	delay := way + m.book(&m.shards[m.machines/2+number%(m.machines/2)], m.shard.search)
	m.locked(func() { delay += m.distance })
	own.sleep(delay)
	ticket.q.Report(Load{Delays: Delays{InFlight: ticket.InFlight(), Catalog: begin, Shards: delay, Slowest: delay}})
}

// round asks every machine, and reports as a searcher does. Further work has low priority, and so has all of a heavy caller's.
func (m *model) round(own turn, gateway int, ticket *Ticket, begin, way, further time.Duration, deadline time.Time) {
	var delays, waits []time.Duration
	last, lowEnds := m.machines-1, make([]time.Duration, m.machines)
	inLane := 0
	if ticket.IsLowPriority() || further > briefRound {
		inLane = 1
	}
	m.locked(func() {
		for i := range m.shards {
			s, work := &m.shards[i], m.shards[i].search
			if further > 0 || ticket.IsLowPriority() {
				s.advance(m.random)
				// Shards drop the work that is left at its deadline.
				l := &s.lanes[inLane]
				l.left += min(max(further, work), max(0, time.Until(deadline)-l.left))
				work, lowEnds[i] = 0, l.done+l.left
			}
			wait := s.book(work, m.random)
			if i == last && m.sickness > 0 {
				wait += time.Duration(m.random.ExpFloat64() * float64(m.sickness))
			}
			delay := way + m.distance + wait + m.disks[i].book(m.disk.search, m.random)
			// A real process's probe passes most of the requests that have been read, so it sees only a part of their wait.
			delays, waits = append(delays, delay), append(waits, wait/4)
		}
	})
	slices.Sort(delays)
	slices.Sort(waits)
	// A few calls can be hedged, but a sick machine has no twin.
	longest := delays[last-m.machines/32]
	m.locked(func() {
		if m.sickness > 0 || m.lacksTwins {
			longest = delays[last]
		}
	})
	own.sleep(min(longest+m.shard.search+m.disk.search+m.hidden, time.Until(deadline)))
	var lowWait time.Duration
	for waiting := true; waiting && time.Now().Before(deadline); {
		m.locked(func() {
			waiting = false
			for i := range m.shards {
				m.shards[i].advance(m.random)
				waiting = waiting || m.shards[i].lanes[inLane].done < lowEnds[i]
			}
		})
		if waiting {
			own.sleep(2 * time.Millisecond)
		}
	}
	m.locked(func() { s := &m.shards[0]; lowWait = s.low() + min(4*s.low(), s.high*s.low()/time.Millisecond) })
	load := Load{Cores: m.clusterCores(), HighPriorityWait: waits[m.machines/2], BusierWait: waits[last*19/20]}
	load.LowPriorityWait = load.HighPriorityWait + lowWait
	load.IsWide, load.Delays = true, Delays{InFlight: ticket.InFlight(), Catalog: begin, Shards: delays[last*31/32], Slowest: longest}
	m.queues[gateway].Report(load)
}
