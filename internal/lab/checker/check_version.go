package checker

import (
	"net/http"
	"slices"
)

// version is the state of settings or of a team after one write. It has no write before the first.
type version struct{ madeBy *write }

// etag returns "" if no answer told it.
func (v version) etag() string {
	if v.madeBy == nil || v.madeBy.Receipt == nil {
		return ""
	}
	return v.madeBy.Receipt.ETag
}

func (v version) is(etag string) certainty {
	if v.etag() == "" {
		return possible
	}
	return sure(v.etag() == etag)
}

// versioned checks a write's condition, and the ETag of its answer.
func (j judge) versioned(w *write, versions register[version]) {
	// The history holds another copy of w.
	others := slices.DeleteFunc(slices.Clone(versions), func(a assignment[version]) bool { return a.value.madeBy.window == w.window })
	holds := certain
	if w.IfMatch != "" {
		holds = across(others.during(w.window), func(v version) certainty { return v.is(w.IfMatch) })
	}
	switch {
	case w.ok() && holds == impossible:
		j.broke(RuleVersion, "it landed, though the version was no longer %s", w.IfMatch)
	case w.is(http.StatusPreconditionFailed) && holds == certain:
		j.broke(RuleVersion, "it is refused as changed, though no write has followed the version %q", w.IfMatch)
	case w.Receipt == nil:
	case w.Receipt.ETag == "":
		j.broke(RuleVersion, "its answer has no ETag")
	case recurs(w, others):
		j.broke(RuleVersion, "its ETag %s is that of an earlier version", w.Receipt.ETag)
	}
}

// recurs reports whether an earlier write had the same ETag, with a real change since. A write that
// changes nothing may keep the version.
func recurs(w *write, others register[version]) bool {
	first := slices.IndexFunc(others, func(a assignment[version]) bool { return a.End < w.Start && a.value.etag() == w.Receipt.ETag })
	if first < 0 {
		return false
	}
	earlier := others[first].value.madeBy
	return contradicts(earlier, w) || slices.ContainsFunc(others, func(a assignment[version]) bool {
		return a.Start > earlier.End && a.End < w.Start && a.value.is(w.Receipt.ETag) == impossible
	})
}

// contradicts reports whether two writes give different people access.
func contradicts(a, b *write) bool {
	x, y := a.Change, b.Change
	return !sameSet(a.Members, b.Members) ||
		x.Public != nil && y.Public != nil && *x.Public != *y.Public ||
		x.Readers != nil && y.Readers != nil && !sameSet(*x.Readers, *y.Readers)
}

func sameSet(a, b []string) bool {
	return slices.Equal(slices.Sorted(slices.Values(a)), slices.Sorted(slices.Values(b)))
}

// current checks the ETag of a read. Records of version 1 have none.
func (j judge) current(etag string, versions register[version]) {
	if j.Version == 1 {
		return
	}
	if etag == "" || across(versions.during(j.call.window), func(v version) certainty { return v.is(etag) }) == impossible {
		j.broke(RuleVersion, "its ETag %q isn't that of the last write", etag)
	}
}
