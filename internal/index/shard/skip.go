package shard

import (
	"slices"

	"github.com/spur-search/spur/internal/wire"
)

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

// KeepAllFor is for a push that was given up, if it can't be known which content it named. From its
// publication until its repository is healed or deleted, no content is dropped, and a refill can find any.
func (s *Shard) KeepAllFor(push *wire.Push) {
	p := s.pin(push, nil)
	if p == nil {
		return
	}
	s.write.Lock()
	defer s.write.Unlock()
	p.keepsAll = true
}

// KeepAllUntil is for a push that was given up at an epoch, unread. Until then it may have been all that kept some content
// live, which later pushes named by id. They are all applied when the horizon reaches that epoch, so nothing is dropped before.
func (s *Shard) KeepAllUntil(push *wire.Push, lostAt uint64) {
	p := s.pin(push, nil)
	if p == nil {
		return
	}
	s.write.Lock()
	defer s.write.Unlock()
	p.keepsUntil = lostAt
}

// HoldContent keeps content that has no location, until release is called. After Open, some of that may be
// of pushes that were staged before, and whose bundles have been lost since.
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

// keepsAll reports whether content must stay though no location is left of it.
func (p *progress) keepsAll() bool {
	return p.hasGap() || len(p.KeptFor) > 0 || p.Horizon < p.KeptUntil
}

// updateKeptFor is part of advance.
func (s *Shard) updateKeptFor(step Step) {
	kept := slices.DeleteFunc(slices.Clone(s.progress.KeptFor), func(repo uint32) bool { return slices.Contains(step.Cleared, repo) || step.deletes(repo) })
	for _, seq := range step.Published {
		p := s.staged[seq]
		if p == nil {
			continue
		}
		s.progress.KeptUntil = max(s.progress.KeptUntil, p.keepsUntil)
		if p.keepsAll && !slices.Contains(kept, p.repo) {
			kept = append(kept, p.repo)
		}
	}
	s.progress.KeptFor = kept
}
