package wire

// Add counts other's work too. It may be nil.
func (w *Work) Add(other *Work) {
	w.Candidates += other.GetCandidates()
	w.VerifiedBytes += other.GetVerifiedBytes()
	w.RemainingBytes += other.GetRemainingBytes()
	w.ContentBytes += other.GetContentBytes()
	w.BusyUs += other.GetBusyUs()
}
