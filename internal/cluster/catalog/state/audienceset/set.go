// Package audienceset keeps a set of repositories in memory, so that a search can take its part of them without looking at each.
// It owns no table.
//
// A search selects repositories by who may read them and by their owners. So a Set has a bitmap for the public, for each reader
// list and for each owner, and selecting takes a step for each of the caller's lists that is in the set. Any repository that
// the query names, or whose access has changed since the search's snapshot, may differ from its group. The caller judges those by itself.
package audienceset

import (
	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/internal/index/access"
)

// Place says in which groups a repository is.
type Place struct {
	Word  access.Word
	Owner uint32
}

// IsOpen reports whether anyone can read it.
func (p Place) IsOpen() bool { return access.Reader{}.CanRead(p.Word) }

// Selection is what a search's caller can read, of the owners that its query allows.
type Selection struct {
	Reader access.Reader
	// Owners are the only ones that are allowed, or with AllBut the only ones that aren't.
	Owners roaring.Bitmap
	AllBut bool
}

// AllowsOwner reports whether the query allows an owner's repositories.
func (s *Selection) AllowsOwner(owner uint32) bool { return s.Owners.Contains(owner) != s.AllBut }

// Has reports whether a place is selected.
func (s *Selection) Has(p Place) bool { return s.Reader.CanRead(p.Word) && s.AllowsOwner(p.Owner) }

// IsEmpty reports whether the query allows no owner as a whole.
func (s *Selection) IsEmpty() bool { return !s.AllBut && s.Owners.IsEmpty() }

// Set holds any numbers that stand for repositories. The zero value is empty. Only Select may be called concurrently.
type Set struct {
	all, open       roaring.Bitmap
	byOwner, byList Groups
}

// Add takes a member that isn't in the set.
func (s *Set) Add(member uint32, at Place) {
	s.all.Add(member)
	s.byOwner.Add(at.Owner, member)
	if at.IsOpen() {
		s.open.Add(member)
	} else {
		s.byList.Add(at.Word.List(), member)
	}
}

// Remove takes the place that Add was given.
func (s *Set) Remove(member uint32, at Place) {
	s.all.Remove(member)
	s.byOwner.Remove(at.Owner, member)
	if at.IsOpen() {
		s.open.Remove(member)
	} else {
		s.byList.Remove(at.Word.List(), member)
	}
}

// Select returns the selected members in a new bitmap, and how many of the caller's reader lists it has visited.
func (s *Set) Select(of *Selection) (selected *roaring.Bitmap, lists int) {
	named := s.byOwner.union(&of.Owners)
	if !of.AllBut && named.IsEmpty() {
		return named, 0
	}
	readable := &s.all
	if !of.Reader.Admin {
		readable = &s.open
		if own := of.Reader.Lists; own != nil && own.Intersects(&s.byList.Keys) {
			readable, lists = s.byList.union(own), int(own.AndCardinality(&s.byList.Keys))
			readable.Or(&s.open)
		}
	}
	if of.AllBut {
		return roaring.AndNot(readable, named), lists
	}
	named.And(readable)
	return named, lists
}

// Groups is a set that is divided by some key. The zero value is empty.
type Groups struct {
	// Keys has those of the groups that aren't empty, and Size counts all members. Only Add and Remove may change them.
	Keys    roaring.Bitmap
	Size    int
	members map[uint32]*roaring.Bitmap
}

// Add takes a member that isn't in the set.
func (g *Groups) Add(key, member uint32) {
	if g.members == nil {
		g.members = map[uint32]*roaring.Bitmap{}
	}
	if g.members[key] == nil {
		g.Keys.Add(key)
		g.members[key] = roaring.New()
	}
	g.members[key].Add(member)
	g.Size++
}

// Remove takes a member that is in a group.
func (g *Groups) Remove(key, member uint32) {
	g.members[key].Remove(member)
	g.Size--
	if g.members[key].IsEmpty() {
		g.Keys.Remove(key)
		delete(g.members, key)
	}
}

// Of returns a group, or nil if it is empty. The caller must not change it.
func (g *Groups) Of(key uint32) *roaring.Bitmap { return g.members[key] }

// SizeOf counts a group.
func (g *Groups) SizeOf(key uint32) int {
	if g.members[key] == nil {
		return 0
	}
	return int(g.members[key].GetCardinality())
}

// union returns the members of some groups in a new bitmap.
func (g *Groups) union(keys *roaring.Bitmap) *roaring.Bitmap {
	all := roaring.New()
	if keys.IsEmpty() {
		return all
	}
	for key := range roaring.Values(roaring.And(keys, &g.Keys)) {
		all.Or(g.members[key])
	}
	return all
}
