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
	if eventCount(c.added) >= largeStep && !c.state.current.outdated {
		c.state.current.refs.Add(1)
		c.state.setFormer(former{c.state.current, c.step.Epoch, c.shard.clock.now()})
	}
}

// expireFormer frees the parts that only the former version still has. The caller holds write.
func (s *Shard) expireFormer() {
	if s.state.former.version != nil && s.clock.now().Sub(s.state.former.at) >= keepFormerFor {
		s.state.setFormer(former{})
	}
}

// setFormer takes over a reference. The caller holds write.
func (st *state) setFormer(next former) {
	st.mu.Lock()
	old := st.former
	st.former = next
	st.mu.Unlock()
	if old.version != nil {
		old.Release()
	}
}
