package scan

import (
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/search/query"
)

// A location has its repository's Word, except in the moments between a huge repository's change and its refiling: see wire.View.Filed.
// Its rank then goes by the old Word, and an exclusion mask hides it from former readers. Qualifiers go by the new one, which the access table has.

// settingsOf returns the Word and the owner that a location's repository has at the content epoch.
func (l *locationTester) settingsOf(at locations.Ref) (access.Word, uint32) {
	if len(l.view.Filed) == 0 || l.view.FiledWord(at.Repo()) == 0 {
		return at.Word(), at.Owner()
	}
	word := l.table.Word(at.Repo(), l.view.ContentEpoch)
	return word, l.table.Owner(word)
}

// holdsForSettings tests an org:, is:fork or is:archived term.
func (l *locationTester) holdsForSettings(term int, word access.Word, owner uint32) bool {
	switch l.query.Terms[term].Kind {
	case query.Org:
		return owner == l.name(term) && owner != 0
	case query.Fork:
		return word.IsFork()
	default:
		return word.IsArchived()
	}
}

// withSettings is positions for one of those terms, given the run's list for it.
func (s *shardView) withSettings(term int, in *locations.Run, list locations.ListName) segment.Iterator {
	listed := s.visible.SeenOf(term, in, list)
	if len(s.request.view.Filed) == 0 {
		return listed
	}
	holdsFor := func(word access.Word) bool {
		return s.request.tester.holdsForSettings(term, word, s.parts.Table.Owner(word))
	}
	lists := []segment.Iterator{listed}
	for _, repo := range s.request.view.Filed {
		isUnlisted := holdsFor(s.parts.Table.Word(repo.Id, s.request.view.ContentEpoch)) && !holdsFor(access.Word(repo.Word))
		if isUnlisted && !s.request.view.Withholds(repo.Id) { // A former reader's search must not depend on the new settings.
			lists = append(lists, s.visible.SeenOf(term, in, locations.ListOf(locations.ByRepo, repo.Id)))
		}
	}
	return segment.Or(lists...)
}
