package wire

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/reflect/protoreflect"
)

// Withholds reports whether a repository is in v.Withheld.
func (v *View) Withholds(repo uint32) bool {
	_, found := slices.BinarySearch(v.Withheld, repo)
	return found
}

// WithSets returns a view that shares every other field with v.
func (v *View) WithSets(reader, ranker *Caller, damaged *RepoSet) *View {
	other := &View{}
	v.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		other.ProtoReflect().Set(field, value)
		return true
	})
	other.Reader, other.Ranker, other.Damaged = reader, ranker, damaged
	return other
}

// WithLowPriority returns v, or a view that shares every other field with it. Calls that are in flight may still read v.
func (v *View) WithLowPriority(low bool) *View {
	if v.LowPriority == low {
		return v
	}
	other := v.WithSets(v.Reader, v.Ranker, v.Damaged)
	other.LowPriority = low
	return other
}

// WithArrivals is WithLowPriority for that field.
func (v *View) WithArrivals(arrivals *Arrivals) *View {
	if v.Arrivals == arrivals {
		return v
	}
	other := v.WithSets(v.Reader, v.Ranker, v.Damaged)
	other.Arrivals = arrivals
	return other
}

// AsTwinless returns a view that shares every other field with v.
func (v *View) AsTwinless() *View {
	other := v.WithSets(v.Reader, v.Ranker, v.Damaged)
	other.Twinless = true
	return other
}

// StarsOfOpening returns the stars of a repository in v.Opening, and 0 for any other.
func (v *View) StarsOfOpening(repo uint32) uint32 {
	i, found := slices.BinarySearchFunc(v.Opening, repo, func(r *OpeningRepo, id uint32) int { return cmp.Compare(r.Id, id) })
	if !found {
		return 0
	}
	return v.Opening[i].Stars
}

// FiledWord returns the Word of a repository in v.Filed, and 0 for any other.
func (v *View) FiledWord(repo uint32) uint32 { return v.filed(repo).GetWord() }

// Lends reports whether a repository is in v.Filed, and is lent.
func (v *View) Lends(repo uint32) bool { return v.filed(repo).GetLent() }

func (v *View) filed(repo uint32) *FiledRepo {
	i, found := slices.BinarySearchFunc(v.Filed, repo, func(r *FiledRepo, id uint32) int { return cmp.Compare(r.Id, id) })
	if !found {
		return nil
	}
	return v.Filed[i]
}

// IsDeferred reports whether a change leaves the repository's locations as they are, for now.
func (a *AccessChange) IsDeferred() bool { return a.StaysFiled != 0 }
