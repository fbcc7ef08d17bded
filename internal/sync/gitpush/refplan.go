package gitpush

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/git"
)

// RefFacts is all that decides which refs of a repository are pushed and deleted.
// Both listings must have succeeded, and the server's must be the earlier.
type RefFacts struct {
	Selection Selection
	// OnServer has all of the server's refs, selected or not.
	OnServer []api.Ref
	// AtSource has the source's selected refs that stand for commits, in the order of git.HighestFirst.
	AtSource []git.Ref
	// Default is the whole name of the source's default branch, or "" if that isn't known.
	Default string
	// Refused says why the server won't take a ref at a commit.
	Refused map[git.Ref]string
}

// RefPlan brings the server's selected refs in step. Deletions go first, since they make room.
type RefPlan struct {
	Delete  []string
	Push    []RefUpdate
	LeftOut []LeftOutRef
}

// RefUpdate moves a ref from Base, which is "" for a new one.
type RefUpdate struct {
	git.Ref
	Base string
	// IsDamaged says that the server needs all its files again.
	IsDamaged bool
}

// LeftOutRef is a selected ref that isn't indexed.
type LeftOutRef struct {
	Ref    string `json:"ref"`
	Reason string `json:"reason"`
}

var (
	whyTooMany = fmt.Sprintf("a repository holds %d branches and tags; narrow the globs to choose others", api.MaxRefs)
	whyBadName = fmt.Sprintf("a name must be UTF-8 without control characters, within %d bytes", api.MaxRefBytes)
)

// Plan is a pure function of the facts.
//
// Where there isn't room for all, branches go before tags, and higher versions before lower. That doesn't depend on what was
// pushed earlier, so a new release takes the place of the oldest. A ref that is left out is deleted too: at an old commit it would pass for current.
func (f RefFacts) Plan() RefPlan {
	room, onServer := api.MaxRefs, map[string]api.Ref{}
	for _, ref := range f.OnServer {
		onServer[ref.Ref] = ref
		if !f.Selection.Has(ref.Ref) {
			room--
		}
	}
	var plan RefPlan
	isKept := map[string]bool{}
	for _, ref := range f.candidates() {
		reason := f.Refused[ref]
		switch {
		case api.CheckRef(ref.Name) != nil:
			reason = whyBadName
		case room <= 0:
			reason = whyTooMany
		default:
			// One that is refused keeps its place. Otherwise a server that is full would be sent each of thousands in turn.
			room--
		}
		if reason != "" {
			plan.LeftOut = append(plan.LeftOut, LeftOutRef{Ref: strings.ToValidUTF8(ref.Name, "\uFFFD"), Reason: reason})
			continue
		}
		isKept[ref.Name] = true
		if held := onServer[ref.Name]; held.AcknowledgedCommit != ref.Commit || held.Damaged {
			plan.Push = append(plan.Push, RefUpdate{Ref: ref, Base: held.AcknowledgedCommit, IsDamaged: held.Damaged})
		}
	}
	for _, ref := range f.OnServer {
		if f.Selection.Has(ref.Ref) && !isKept[ref.Ref] {
			plan.Delete = append(plan.Delete, ref.Ref)
		}
	}
	return plan
}

// candidates returns the source's refs in the order in which they get room. The default branch is indexed already.
func (f RefFacts) candidates() []git.Ref {
	var branches, tags []git.Ref
	for _, ref := range f.AtSource {
		if strings.HasPrefix(ref.Name, api.TagPrefix) {
			tags = append(tags, ref)
		} else if ref.Name != f.Default {
			branches = append(branches, ref)
		}
	}
	return slices.Concat(branches, tags)
}

// IsEmpty reports a plan that changes nothing.
func (p RefPlan) IsEmpty() bool { return len(p.Delete) == 0 && len(p.Push) == 0 }

// unmatched returns the flags that select nothing at the source, which is mostly a slip.
func (f RefFacts) unmatched() (flags []string) {
	for _, p := range f.Selection.patterns {
		if !p.matches(f.Default) && !slices.ContainsFunc(f.AtSource, func(ref git.Ref) bool { return p.matches(ref.Name) }) {
			flags = append(flags, fmt.Sprintf("%s %q", p.flag, p.written))
		}
	}
	return flags
}
