package node

import (
	"sync"
	"time"

	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/base/sched"
	"github.com/spur-search/spur/internal/wire"
)

// speedMemory is how much searching a process's speed is taken over. At the peak, that is about a quarter of an hour.
const speedMemory = 5 * time.Minute

// speedometer compares the work that searches were charged, which is the same on any machine, with the time that they took here.
// Every shard is a fair sample of all, so the ratio compares machines. `spur weigh` reads it.
type speedometer struct {
	mu            sync.Mutex
	charged, busy time.Duration
}

// add takes a scan and the time of its turn. It counts only one that stayed within its allowance, and so never gave its core away.
func (s *speedometer) add(job sched.Job, work *wire.Work, took time.Duration) {
	charged := cost.Charged(work)
	if job.LowPriority || charged >= job.Allowance {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.charged, s.busy = s.charged+charged, s.busy+took
	if s.busy > speedMemory {
		s.charged, s.busy = s.charged/2, s.busy/2
	}
}

func (s *speedometer) read() (chargedUs, busyUs uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return uint64(s.charged.Microseconds()), uint64(s.busy.Microseconds())
}
