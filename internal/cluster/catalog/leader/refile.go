package leader

// refileThrough returns Batch.refile_through: the last change for which every replica that is in sync has prepared the refiling, or 0.
// Those that haven't been heard from count as not ready, and the fold bounds the wait.
func (s *survey) refileThrough() (through uint64) {
	if len(s.refilings) == 0 {
		return 0
	}
	ready := s.meta.Epoch
	for _, shard := range s.synced.All() {
		for _, replica := range shard.reports {
			ready = min(ready, replica.GetApplied())
			if unprepared := replica.GetUnprepared(); unprepared != 0 {
				ready = min(ready, unprepared-1)
			}
		}
	}
	for _, r := range s.refilings {
		if r.Changed <= ready && !r.Postponed {
			through = max(through, r.Changed)
		}
	}
	return through
}
