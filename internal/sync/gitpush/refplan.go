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
	// AtSource has the source's selected refs that stand for commits, the highest version first.
	AtSource []git.Ref
	// Default is the whole name of the source's default branch, or "" if that isn't known.
	Default string
	// KeepsDefault says that a ref of that name stays, if the server has one, since it will be needed again.
	KeepsDefault bool
	// Unseen are those of the server's refs that the source lacks, but can't be shown to have lost.
	// Each says whether it is stale, since the source's remote has moved it or may have lost it.
	Unseen map[string]bool
	// Unlisted are the selected refs of a shared clone whose commits its origin lacks. They are only reported.
	Unlisted []string
	// Refused says why the server won't take a ref at a commit.
	Refused map[git.Ref]string
}

// RefPlan brings the server's selected refs in step. Deletions go first, since they make room.
type RefPlan struct {
	Delete  []string
	Push    []RefUpdate
	LeftOut []LeftOutRef
	// Undated are at their commits already, and lack dates.
	Undated []git.Ref
}

// RefUpdate moves a ref from Base, which is "" for a new one.
type RefUpdate struct {
	git.Ref
	Base string
	// IsDamaged says that the server needs all its files again.
	IsDamaged bool
	// NeedsDates says that it needs all their dates.
	NeedsDates bool
}

// LeftOutRef is a selected ref whose commit isn't indexed.
type LeftOutRef struct {
	Ref    string `json:"ref"`
	Reason string `json:"reason"`
	// IsStale says that the index keeps an older commit of it.
	IsStale bool `json:"stale,omitzero"`
}

const (
	whyUnseen   = "this clone may never have had them, so they stay as they are"
	whyUnlisted = "others can read it, and its origin lacks their commits; readers get them after 'git push'"
	whyOutdated = "this clone lacks them, and its remote has moved them or can't be asked; check them out, or remove them with 'spur repo delete'"
)

var (
	whyTooMany = fmt.Sprintf("a repository holds %d branches and tags; narrow the globs to choose others", api.MaxRefs)
	whyBadName = fmt.Sprintf("a name must be UTF-8 without control characters, within %d bytes", api.MaxRefBytes)
)

// Plan is a pure function of the facts.
//
// Where there isn't room for all, branches go before tags, and higher versions before lower. That doesn't depend on what was
// pushed earlier, so a new release takes the place of the oldest. No other ref that the source has is deleted: one that is refused keeps its commit.
func (f RefFacts) Plan() RefPlan {
	room, onServer := api.MaxRefs, map[string]api.Ref{}
	for _, ref := range f.OnServer {
		onServer[ref.Ref] = ref
		if !f.speaksOf(ref.Ref) {
			room--
		}
	}
	var plan RefPlan
	isKept := map[string]bool{}
	for _, ref := range f.candidates() {
		held, isHeld := onServer[ref.Name]
		left := LeftOutRef{Ref: strings.ToValidUTF8(ref.Name, "\uFFFD")}
		switch {
		case api.CheckRef(ref.Name) != nil:
			left.Reason = whyBadName
		case room <= 0:
			left.Reason = whyTooMany
		default:
			// One that is refused keeps its place. Otherwise a server that is full would be sent each of thousands in turn.
			room--
			isKept[ref.Name] = true
			if held.AcknowledgedCommit == ref.Commit && !held.Damaged {
				if held.NeedsDates {
					plan.Undated = append(plan.Undated, ref)
				}
				continue
			}
			left.Reason, left.IsStale = f.Refused[ref], isHeld
		}
		if left.Reason != "" {
			plan.LeftOut = append(plan.LeftOut, left)
		} else {
			plan.Push = append(plan.Push, RefUpdate{Ref: ref, Base: held.AcknowledgedCommit, IsDamaged: held.Damaged, NeedsDates: held.NeedsDates})
		}
	}
	for _, ref := range f.OnServer {
		switch {
		case isKept[ref.Ref], !f.Selection.Has(ref.Ref):
		case f.speaksOf(ref.Ref):
			plan.Delete = append(plan.Delete, ref.Ref)
		case slices.Contains(f.Unlisted, ref.Ref):
		case f.Unseen[ref.Ref]:
			plan.LeftOut = append(plan.LeftOut, LeftOutRef{Ref: ref.Ref, Reason: whyOutdated, IsStale: true})
		default:
			plan.LeftOut = append(plan.LeftOut, LeftOutRef{Ref: ref.Ref, Reason: whyUnseen})
		}
	}
	for _, name := range slices.Sorted(slices.Values(f.Unlisted)) {
		plan.LeftOut = append(plan.LeftOut, LeftOutRef{Ref: strings.ToValidUTF8(name, "\uFFFD"), Reason: whyUnlisted})
	}
	return plan
}

// speaksOf reports a selected ref that the source has, or is proved to have lost.
func (f RefFacts) speaksOf(name string) bool {
	_, isUnseen := f.Unseen[name]
	return f.Selection.Has(name) && !isUnseen
}

// lacking returns the server's selected refs that the source doesn't have.
func (f RefFacts) lacking() []api.Ref {
	return slices.DeleteFunc(slices.Clone(f.OnServer), func(held api.Ref) bool {
		return !f.Selection.Has(held.Ref) || slices.ContainsFunc(f.AtSource, func(ref git.Ref) bool { return ref.Name == held.Ref })
	})
}

// candidates returns the source's refs in the order in which they get room. The default branch is indexed already, and gets no new ref.
func (f RefFacts) candidates() []git.Ref {
	var branches, tags []git.Ref
	for _, ref := range f.AtSource {
		if strings.HasPrefix(ref.Name, api.TagPrefix) {
			tags = append(tags, ref)
		} else if ref.Name != f.Default || f.KeepsDefault && slices.ContainsFunc(f.OnServer, func(held api.Ref) bool { return held.Ref == ref.Name }) {
			branches = append(branches, ref)
		}
	}
	return slices.Concat(branches, tags)
}

// IsEmpty reports a plan that changes no file.
func (p RefPlan) IsEmpty() bool { return len(p.Delete) == 0 && len(p.Push) == 0 }

// unmatched returns the flags that select nothing at the source, which is mostly a slip.
func (f RefFacts) unmatched() (flags []string) {
	for _, p := range f.Selection.patterns {
		isUnlisted := slices.ContainsFunc(f.Unlisted, p.matches)
		if !p.matches(f.Default) && !isUnlisted && !slices.ContainsFunc(f.AtSource, func(ref git.Ref) bool { return p.matches(ref.Name) }) {
			flags = append(flags, fmt.Sprintf("%s %q", p.flag, p.written))
		}
	}
	return flags
}
