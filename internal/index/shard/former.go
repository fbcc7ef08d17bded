package shard

import "time"

const (
	// A step of so many events would cost each search from before it 0.2 ms or more.
	largeStep = 4096
	// keepFormerFor outlasts the leader's wait for the slowest replica, and the searches that began meanwhile.
	keepFormerFor = 10 * time.Second
)

// former is the version from just before a large step.
//
// Searches stay at an earlier epoch until every replica has applied the step. In the current version, each of them must first put
// back all that the step ended, which for a force-push takes milliseconds and fills the cores. The former version answers them as it did before.
type former struct {
	// version is nil if none is kept.
	*version
	// step is the epoch of the step, which was applied at a time.
	step uint64
	at   time.Time
}

// keepFormer is called just before a step's version is installed. The caller holds write.
func (c *change) keepFormer() {
	if eventCount(c.added) >= largeStep && !c.current.outdated {
		c.current.refs.Add(1)
		c.setFormer(former{c.current, c.step.Epoch, c.now()})
	}
}

// expireFormer frees the parts that only the former version still has. The caller holds write.
func (s *Shard) expireFormer() {
	if s.former.version != nil && s.now().Sub(s.former.at) >= keepFormerFor {
		s.setFormer(former{})
	}
}

// setFormer takes over a reference. The caller holds write.
func (s *Shard) setFormer(next former) {
	s.mu.Lock()
	old := s.former
	s.former = next
	s.mu.Unlock()
	if old.version != nil {
		old.Release()
	}
}

// snapshotAt is snapshot for a search at a content epoch. It has the current progress in any case.
func (s *Shard) snapshotAt(epoch uint64) (snapshot, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	v := s.current
	if v == nil {
		return snapshot{}, ErrClosed
	}
	if 0 < epoch && epoch < s.former.step {
		v = s.former.version
	}
	v.refs.Add(1)
	return snapshot{v, s.progress, s.table}, nil
}
