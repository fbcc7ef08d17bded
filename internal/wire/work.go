package wire

import "slices"

// MostLostRepos bounds Work.LostRepos, and so adds at most 256 bytes to a cursor at 40 million repositories.
const MostLostRepos = 64

// Add counts other's work too. It may be nil.
func (w *Work) Add(other *Work) {
	w.Candidates += other.GetCandidates()
	w.VerifiedBytes += other.GetVerifiedBytes()
	w.ShownBytes += other.GetShownBytes()
	w.Tests += other.GetTests()
	w.MatchSteps += other.GetMatchSteps()
	w.DiskReads += other.GetDiskReads()
	w.AnswerBytes += other.GetAnswerBytes()
	w.RemainingUs += other.GetRemainingUs()
	w.DoubtfulUs += other.GetDoubtfulUs()
	w.IndexNs += other.GetIndexNs()
	w.PublicBytes += other.GetPublicBytes()
	w.BusyUs += other.GetBusyUs()
	w.NoteLost(other.GetLostRepos()...)
}

// NoteLost adds to LostRepos, until that is full.
func (w *Work) NoteLost(repos ...uint32) {
	for _, repo := range repos {
		if w.WouldNoteLost(repo) {
			w.LostRepos = append(w.LostRepos, repo)
		}
	}
}

// WouldNoteLost reports whether LostRepos lacks a repository, and has room for it.
func (w *Work) WouldNoteLost(repo uint32) bool {
	return len(w.LostRepos) < MostLostRepos && !slices.Contains(w.LostRepos, repo)
}
