package visibility

import (
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/locations"
)

// couldRead reports whether the caller could read a live location at the content epoch.
func (r *Request) couldRead(at locations.Ref) bool {
	if !r.caller.Ranker.CanRead(at.Word()) || r.view.Withholds(at.Repo()) || r.isBesideLent(at) {
		return false
	}
	return r.caller.Damaged == nil || !r.caller.Damaged.Contains(at.Repo()) || r.isDamagedSince(at)
}

func (r *Request) isDamagedSince(at locations.Ref) bool {
	return r.caller.DamagedSince != nil && r.caller.DamagedSince.Contains(at.Repo())
}

// RanksBy reports whether a live location counts for the order: whether the caller could read it at the content epoch, and at the first page.
func (v *View) RanksBy(at locations.Ref) bool {
	first := v.request.view.FirstPageEpoch
	return v.request.couldRead(at) && (first == 0 || v.request.caller.FirstPageReader.CanRead(v.parts.Table.Word(at.Repo(), first)))
}

// IsLost takes a live location that the caller can't read, and reports whether that has changed since the first page.
func (v *View) IsLost(at locations.Ref) bool { return v.RanksBy(at) && !v.request.isDamagedSince(at) }

// CanRead reports whether a live location counts for the order, and the caller can still read it.
func (v *View) CanRead(at locations.Ref) bool {
	if !v.RanksBy(at) || v.request.isDamagedSince(at) {
		return false
	}
	return v.request.view.AccessEpoch == v.request.view.ContentEpoch || v.request.caller.Reader.CanRead(v.parts.Table.Word(at.Repo(), v.request.view.AccessEpoch))
}

// SeesPrivate reports whether the shard has any private location in the caller's mask.
func (v *View) SeesPrivate() bool {
	for i, run := range v.parts.Stack {
		if run.SeesPrivate(v.runMasks[i]) {
			return true
		}
	}
	return false
}

// Ranker returns the caller at the content epoch.
func (v *View) Ranker() access.Reader { return v.request.caller.Ranker }

// RanksByMore reports whether a location may count for the order though the caller can no longer read it.
func (v *View) RanksByMore() bool {
	return v.request.view.AccessEpoch != v.request.view.ContentEpoch || v.request.caller.DamagedSince != nil
}
