package scan

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/internal/base/patch"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/paths"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/search/planner"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/wire"
)

// locationTester tests the terms that a location settles by itself, without its content.
type locationTester struct {
	query *compiled
	view  *wire.View
	// refScope is nil unless the query has a ref: term.
	refScope *refScope
	// groups are by term, and nil unless the query has one.
	groups []*roaring.Bitmap
	// table is the one that all of the request's shards share.
	table     *access.Table
	uncharged *account
	buffers   *pathBuffers
}

type pathBuffers struct {
	pathLine, foldedPath []byte
	read                 locations.PathBuffer
}

// pathAt returns a location's path, which lasts until the next call.
func (l *locationTester) pathAt(at locations.Ref) []byte { return at.FilePathIn(&l.buffers.read) }

// name returns the id that a repo: or org: term names, or 0.
func (l *locationTester) name(term int) uint32 {
	if term < len(l.view.Names) {
		return l.view.Names[term]
	}
	return 0
}

// holdsAt tests a term on a location alone. For a Text term that is its path.
func (l *locationTester) holdsAt(term int, at locations.Ref) bool {
	holds, _ := l.testAt(term, at, l.uncharged)
	return holds
}

// testAt is holdsAt with an account's matchers. It leaves the steps on the path for its caller to count.
func (l *locationTester) testAt(term int, at locations.Ref, on *account) (holds bool, steps int) {
	switch t := &l.query.Terms[term]; t.Kind {
	case query.Text, query.Path:
		path := l.pathAt(at)
		holds, steps = on.matcher(term).MatchPathSteps(path)
		return holds, max(steps, len(path))
	case query.Repo, query.Ref:
		if l.refScope != nil {
			return l.holdsForRef(term, at.Repo()), 0
		}
		return at.Repo() == l.name(term), 0
	case query.Group:
		return l.isInGroup(term, at.Repo()), 0
	case query.Org, query.Fork, query.Archived:
		word, owner := l.settingsOf(at)
		return l.holdsForSettings(term, word, owner), 0
	case query.Language:
		return slices.Contains(l.query.dialects[term], languageAt(at)), 0
	case query.After, query.Before:
		return t.HoldsOn(at.Date()), 0
	case query.Patch:
		return !patch.IsMark(at.PathIn(&l.buffers.read)), 0
	case query.Arrived:
		return l.view.Arrivals.Has(at.Arrived(), at.Repo(), func() []byte { return at.PathIn(&l.buffers.read) }), 0
	case query.Mainline:
		return patch.IsMainline(at.PathIn(&l.buffers.read)), 0
	case query.Content, query.Symbol, query.Uses:
		return false, 0
	default:
		return at.Is(propertyOf[t.Kind]), 0
	}
}

// mayHoldAt is holdsAt for a weak path: term, without its matcher.
func (l *locationTester) mayHoldAt(term int, at locations.Ref) query.Tri {
	l.buffers.pathLine = paths.AppendLine(l.buffers.pathLine[:0], l.pathAt(at))
	l.buffers.foldedPath = planner.Fold(l.buffers.foldedPath[:0], l.buffers.pathLine)
	if l.query.patterns[term].weakPath.HoldsIn(l.buffers.foldedPath) {
		return query.Maybe
	}
	return query.No
}

// propertyOf gives what each is: term asks of a location.
var propertyOf = [...]locations.Kind{
	query.Vendored: locations.IsVendored, query.Generated: locations.IsGenerated, query.Test: locations.IsTest,
	query.Fork: locations.IsFork, query.Archived: locations.IsArchived,
	query.Binary: locations.IsBinary, query.BinarySource: locations.IsBinarySource,
	query.Lossy: locations.IsLossy, query.CROnly: locations.IsCROnly, query.LFSPointer: locations.IsLFSPointer, query.Oversized: locations.IsOversized,
}

// positions returns a superset of a run's visible positions for which holdsAt is true.
func (s *shardView) positions(term int, in *locations.Run) segment.Iterator {
	if kind := s.query.Terms[term].Kind; kind == query.Ref || s.request.refScope != nil && kind.NamesRepos() && in.HoldsRefs() {
		return s.positionsOfRef(in)
	}
	switch t := &s.query.Terms[term]; t.Kind {
	case query.Text, query.Path:
		return s.withPath(term, in)
	case query.Repo:
		return s.visible.SeenOf(term, in, locations.ListOf(locations.ByRepo, s.request.tester.name(term)))
	case query.Group:
		return s.positionsOfGroup(term, in)
	case query.Org:
		return s.withSettings(term, in, locations.ListOf(locations.ByOwner, s.request.tester.name(term)))
	case query.Fork, query.Archived:
		return s.withSettings(term, in, locations.ListOf(propertyOf[t.Kind], 0))
	case query.Language:
		return s.withLanguage(term, in)
	case query.Arrived:
		if in.LastEpoch() < s.request.view.Arrivals.GetRead().FirstEpoch() {
			return segment.Empty
		}
		return s.visible.Seen(in)
	case query.After, query.Before, query.Patch, query.Mainline:
		return s.visible.Seen(in)
	case query.Content, query.Symbol, query.Uses:
		return segment.Empty
	default:
		return s.visible.SeenOf(term, in, locations.ListOf(propertyOf[t.Kind], 0))
	}
}

func (s *shardView) withLanguage(term int, in *locations.Run) segment.Iterator {
	names := s.query.dialects[term]
	lists := s.request.buffers.iterators.Make(len(names) + 1)[:0]
	if s.query.patterns[term].findsVariants {
		lists = append(lists, s.visible.SeenWithPath(in, variantPaths()))
	}
	for _, name := range names {
		if list := s.visible.SeenOf(term, in, locations.ListOfLanguage(name)); list.Estimate() > 0 {
			lists = append(lists, list)
		}
	}
	return segment.Or(lists...)
}
