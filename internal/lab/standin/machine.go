package standin

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// meanHostStall is the mean time for which a virtual machine stands still while other tenants have its cores.
const meanHostStall = 20 * time.Millisecond

// timeSlice is the mean wait of a thread that wakes while all cores are busy.
const timeSlice = time.Millisecond

// Hardware describes one virtual machine of a shared pool.
type Hardware struct {
	Cores int
	// Slowness multiplies the time of all its work.
	Slowness float64
	// Stolen is the share of the time in which it stands still.
	Stolen float64
	// Seed decides when that is.
	Seed uint64
}

// Pool returns machines that differ as those of a real cluster did: twofold in speed, and with 4%, 18% or 40% of their time stolen.
// Every pool has the same mix, and the seed says which machine gets what.
func Pool(machines, cores int, seed uint64) []Hardware {
	random := rand.New(rand.NewPCG(seed, uint64(machines)))
	speedRanks, stealRanks := random.Perm(machines), random.Perm(machines)
	pool := make([]Hardware, machines)
	for i := range pool {
		share := func(ranks []int) float64 { return (float64(ranks[i]) + 0.5) / float64(machines) }
		pool[i] = Hardware{Cores: cores, Slowness: 0.7 + 0.7*share(speedRanks), Stolen: 0.04, Seed: random.Uint64()}
		switch rank := share(stealRanks); {
		case rank < 0.06:
			pool[i].Stolen = 0.4
		case rank < 0.3:
			pool[i].Stolen = 0.18
		}
	}
	return pool
}

// Machine works out when work would be done on some Hardware. It uses no real CPU, and is safe for concurrent use.
type Machine struct {
	hardware Hardware

	mu     sync.Mutex
	random *rand.Rand
	// freeAt says when each core will have done the work that it has been given.
	freeAt []time.Time
	// packetsFreeAt is the same for the packets alone.
	packetsFreeAt time.Time
	// stalls has at least the next one, in order.
	stalls []stall
}

type stall struct{ begins, ends time.Time }

// NewMachine returns an idle machine.
func NewMachine(h Hardware) *Machine {
	return &Machine{hardware: h, random: rand.New(rand.NewPCG(h.Seed, 0)), freeAt: make([]time.Time, h.Cores), stalls: []stall{{ends: time.Now()}}}
}

// Book gives work to the core that is free first. It returns when the work will be done, and how long it waits for other work.
func (m *Machine) Book(work time.Duration) (done time.Time, queued time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	core := slices.Index(m.freeAt, slices.MinFunc(m.freeAt, time.Time.Compare))
	now := time.Now()
	turn := later(now, m.freeAt[core])
	m.freeAt[core] = m.runsAt(turn, now).Add(m.slowed(work))
	return m.freeAt[core], turn.Sub(now)
}

// BookPacket is Book for the work on a packet. The kernel runs a thread that has just woken ahead of
// others, so the packet waits for earlier packets, but at most timeSlice for other work. It returns when that is done.
func (m *Machine) BookPacket(work time.Duration) time.Time {
	_, queued := m.Book(work)
	m.mu.Lock()
	defer m.mu.Unlock()
	now := time.Now()
	begins := m.runsAt(later(now.Add(min(queued, timeSlice)), m.packetsFreeAt), now)
	m.packetsFreeAt = begins.Add(m.slowed(work) / time.Duration(m.hardware.Cores))
	return begins.Add(m.slowed(work))
}

func (m *Machine) slowed(work time.Duration) time.Duration {
	return time.Duration(float64(work) * m.hardware.Slowness)
}

// runsAt returns the first time from t on at which the machine doesn't stand still.
func (m *Machine) runsAt(t, now time.Time) time.Time {
	for i := 0; ; i++ {
		if i == len(m.stalls)-1 {
			begins := m.stalls[i].ends.Add(m.draw((1 - m.hardware.Stolen) / m.hardware.Stolen))
			m.stalls = append(m.stalls, stall{begins, begins.Add(m.draw(1))})
		}
		if next := m.stalls[i]; t.Before(next.ends) {
			m.stalls = slices.DeleteFunc(m.stalls, func(s stall) bool { return s.ends.Before(now) })
			if t.Before(next.begins) {
				return t
			}
			return next.ends
		}
	}
}

// draw returns a random time whose mean is so many stalls.
func (m *Machine) draw(stalls float64) time.Duration {
	return time.Duration(m.random.ExpFloat64() * stalls * float64(meanHostStall))
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// leastSleep is a wait that isn't worth a timer. The work still counts against the machine's cores.
const leastSleep = 250 * time.Microsecond

func sleepUntil(t time.Time) {
	if left := time.Until(t); left >= leastSleep {
		time.Sleep(left)
	}
}
