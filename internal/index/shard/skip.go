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

// updateKeptFor is part of advance.
func (s *Shard) updateKeptFor(step Step) {
	before := s.progress.KeptFor
	kept := slices.DeleteFunc(slices.Clone(before), func(repo uint32) bool { return slices.Contains(step.Cleared, repo) || step.deletes(repo) })
	s.auditDue = s.auditDue || len(kept) < len(before)
	for _, seq := range step.Published {
		if p := s.staged[seq]; p != nil && p.keepsAll && !slices.Contains(kept, p.repo) {
			kept = append(kept, p.repo)
		}
	}
	s.progress.KeptFor = kept
}
