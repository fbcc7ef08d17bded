package wire

// Add counts other's work too. It may be nil.
func (w *Work) Add(other *Work) {
	w.Candidates += other.GetCandidates()
	w.VerifiedBytes += other.GetVerifiedBytes()
	w.ShownBytes += other.GetShownBytes()
	w.Tests += other.GetTests()
	w.MatchSteps += other.GetMatchSteps()
	w.DiskReads += other.GetDiskReads()
	w.LostLocations += other.GetLostLocations()
	w.AnswerBytes += other.GetAnswerBytes()
	w.RemainingUs += other.GetRemainingUs()
	w.DoubtfulUs += other.GetDoubtfulUs()
	w.IndexNs += other.GetIndexNs()
	w.ContentBytes += other.GetContentBytes()
	w.BusyUs += other.GetBusyUs()
}
