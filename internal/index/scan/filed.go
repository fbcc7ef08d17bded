package scan

import (
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/search/query"
)

// A location has its repository's Word, except in the moments between a huge repository's change and its refiling: see wire.View.Filed.
// Its rank then goes by the old Word, and exclusions.go hides it from former readers. Qualifiers go by the new one, which the access table has.

// filedWord returns the Word under which the shard has a repository's files.
func (s *shardView) filedWord(repo uint32) access.Word {
	if word := s.view.FiledWord(repo); word != 0 {
		return access.Word(word)
	}
	return s.Table.Word(repo, s.view.ContentEpoch)
}

// settingsOf returns the Word and the owner that a location's repository has at the content epoch.
func (r *request) settingsOf(at locations.Ref) (access.Word, uint32) {
	if len(r.view.Filed) == 0 || r.view.FiledWord(at.Repo()) == 0 {
		return at.Word(), at.Owner()
	}
	table := r.held[0].Table
	word := table.Word(at.Repo(), r.view.ContentEpoch)
	return word, table.Owner(word)
}

// holdsForSettings tests an org:, is:fork or is:archived term.
func (r *request) holdsForSettings(term int, word access.Word, owner uint32) bool {
	switch r.Terms[term].Kind {
	case query.Org:
		return owner == r.name(term) && owner != 0
	case query.Fork:
		return word.IsFork()
	default:
		return word.IsArchived()
	}
}

// withSettings is positions for one of those terms, given the run's list for it.
func (s *shardView) withSettings(term int, in *locations.Run, list locations.ListName) segment.Iterator {
	listed := s.seenOf(term, in, list)
	if len(s.view.Filed) == 0 {
		return listed
	}
	holdsFor := func(word access.Word) bool { return s.holdsForSettings(term, word, s.Table.Owner(word)) }
	lists := []segment.Iterator{listed}
	for _, repo := range s.view.Filed {
		isUnlisted := holdsFor(s.Table.Word(repo.Id, s.view.ContentEpoch)) && !holdsFor(access.Word(repo.Word))
		if isUnlisted && !s.view.Withholds(repo.Id) { // A former reader's search must not depend on the new settings.
			lists = append(lists, s.seenOf(term, in, locations.ListOf(locations.ByRepo, repo.Id)))
		}
	}
	return segment.Or(lists...)
}
