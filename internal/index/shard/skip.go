package shard

import "github.com/spur-search/spur/internal/wire"

// LeaveOutLacking lets a push of a damaged repository be published with what has been staged of it, less the files that lack their content.
func (s *Shard) LeaveOutLacking(push *wire.Push) {
	p := s.pin(push, nil)
	if p == nil {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	clear(p.unclassified)
}

// HoldContent keeps content that has no location, until release is called. Some of that may be
// the last copy of a damaged repository's file. A hold isn't saved, so take one before the first call of Maintain.
func (s *Shard) HoldContent() (release func()) {
	s.write.Lock()
	defer s.write.Unlock()
	s.holds++
	return func() {
		s.write.Lock()
		defer s.write.Unlock()
		s.holds--
		s.auditDue = true
	}
}
