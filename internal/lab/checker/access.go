package checker

import (
	"slices"
	"strings"
	"time"
)

// register holds every write to one setting. It starts as T's zero value.
type register[T any] []assignment[T]

// effect is the window in which a write may take effect. It ends never if the outcome is unknown.
type effect struct {
	window
	// fenced is the time from which any write that begins is ordered after this one, or never.
	fenced time.Duration
}

type assignment[T any] struct {
	effect
	value T
}

func (r *register[T]) assign(during effect, value *T) {
	if value != nil {
		*r = append(*r, assignment[T]{during, *value})
	}
}

// during returns every value that the setting may have had at some instant of w. A value is ruled
// out only by a write that began after its own was fenced, and was itself answered before w.
func (r register[T]) during(w window) (values []T) {
	overwritten := time.Duration(-1)
	for _, a := range r {
		if a.End < w.Start {
			overwritten = max(overwritten, a.Start)
		}
	}
	if overwritten < 0 {
		values = make([]T, 1)
	}
	for _, a := range r {
		if a.Start <= w.End && a.fenced >= overwritten {
			values = append(values, a.value)
		}
	}
	return values
}

// certainty says whether something held at no instant of a window, perhaps at some, or at all of
// them. It is ordered so that AND is min and OR is max.
type certainty int

const (
	impossible certainty = iota
	possible
	certain
)

func sure(holds bool) certainty {
	if holds {
		return certain
	}
	return impossible
}

// across combines what holds for each of a setting's possible values.
func across[T any](values []T, holds func(T) certainty) certainty {
	least, most := certain, impossible
	for _, value := range values {
		c := holds(value)
		least, most = min(least, c), max(most, c)
	}
	if least != most {
		return possible
	}
	return least
}

// repository is one repository from its creation to its deletion, or one of its refs, which has the same settings.
type repository struct {
	// A ref has a parent, and a suffix that makes that one's name its own long name.
	parent *repository
	suffix string

	name             register[string] // "" while it doesn't exist
	public, archived register[bool]
	readers, topics  register[[]string]
	versions         register[version]
	settings         []*write // the puts and patches that may have landed
	branches         []string // every name that a push has given its default branch
	root             *commit  // stands for no commit
	heldBack         *commit  // stands for no commit too, to a new reader who must wait for a push
	lifetime         window   // outside which it certainly doesn't exist
}

// names returns those that it may have had during a window. A ref exists only while its parent does too.
func (r *repository) names(w window) []string {
	own := r.name.during(w)
	if r.parent == nil {
		return own
	}
	var names []string
	if slices.Contains(own, "") {
		names = append(names, "")
	}
	if slices.Max(own) == "" {
		return names
	}
	for _, name := range r.parent.names(w) {
		if name != "" {
			name += r.suffix
		}
		names = append(names, name)
	}
	return names
}

// named says whether it had a name. Only a ref's own part of that has an exact case.
func (r *repository) named(name string, w window) certainty {
	if name != "" && !strings.HasSuffix(name, r.suffix) {
		return impossible
	}
	return across(r.names(w), func(has string) certainty { return sure(strings.EqualFold(has, name)) })
}

// canRead says whether the repository existed and the user could read it.
func (h *history) canRead(user string, repo *repository, w window) certainty {
	exists := certain - repo.named("", w)
	if user == admin {
		return exists
	}
	return min(exists, h.admitted(user, repo, w))
}

// admitted says whether the repository's settings and the teams let in a user.
func (h *history) admitted(user string, repo *repository, w window) certainty {
	listed := across(repo.readers.during(w), func(readers []string) certainty {
		granted := impossible
		for _, reader := range readers {
			granted = max(granted, h.covers(reader, user, w))
		}
		return granted
	})
	return max(across(repo.public.during(w), sure), listed)
}

// covers says whether an entry of a list of readers stands for the user.
func (h *history) covers(reader, user string, w window) certainty {
	team, isTeam := strings.CutPrefix(reader, "team:")
	if !isTeam {
		return sure(reader == "user:"+user)
	}
	return across(h.teams[team].during(w), func(members []string) certainty { return sure(slices.Contains(members, user)) })
}

// barredThen reports whether a snapshot certainly has the repository, and the user certainly couldn't read it.
// The API leaves open whether one that is younger than a snapshot is unknown there, or merely empty.
func (h *history) barredThen(user string, repo *repository, snapshot string, taken window) bool {
	return repo.named("", taken) == impossible && h.inSnapshot(repo, snapshot, taken) && h.canRead(user, repo, taken) == impossible
}

// inSnapshot reports whether an answer at a snapshot, or one before it was taken, proves that it has the repository's settings.
// A change of settings is answered once searches see it. A push is acknowledged sooner, even one that creates its repository.
func (h *history) inSnapshot(repo *repository, snapshot string, taken window) bool {
	if repo.parent != nil && h.inSnapshot(repo.parent, snapshot, taken) {
		return true
	}
	shown := h.pinned[repoAt{repo, snapshot}] != nil || repo.lastShown(taken.Start) != repo.root
	return shown || slices.ContainsFunc(repo.settings, func(set *write) bool { return set.ok() && set.End < taken.Start })
}

// canReadAs says whether the user could read the repository under this name.
func (h *history) canReadAs(user string, repo *repository, name string, w window) certainty {
	return min(h.canRead(user, repo, w), repo.named(name, w))
}
