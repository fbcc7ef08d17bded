package checker

import (
	"slices"
	"strings"
	"time"
)

// register holds every write to one setting. It starts as T's zero value.
type register[T any] []assignment[T]

// assignment ends never if its outcome is unknown.
type assignment[T any] struct {
	window
	value T
}

func (r *register[T]) assign(during window, value *T) {
	if value != nil {
		*r = append(*r, assignment[T]{during, *value})
	}
}

// during returns every value that the setting may have had at some instant of w. A value is ruled
// out only by a write that began after its own was answered, and was itself answered before w.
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
		if a.Start <= w.End && a.End >= overwritten {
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

// repository is one repository from its creation to its deletion.
type repository struct {
	name             register[string] // "" while it doesn't exist
	public, archived register[bool]
	readers          register[[]string]
	root             *commit // stands for no commit
	lifetime         window  // outside which it certainly doesn't exist
}

func (r *repository) named(name string, w window) certainty {
	return across(r.name.during(w), func(has string) certainty { return sure(strings.EqualFold(has, name)) })
}

// canRead says whether the repository existed and the user could read it.
func (h *history) canRead(user string, repo *repository, w window) certainty {
	exists := certain - repo.named("", w)
	if user == admin {
		return exists
	}
	listed := across(repo.readers.during(w), func(readers []string) certainty {
		granted := sure(slices.Contains(readers, "user:"+user))
		for _, reader := range readers {
			if team, ok := strings.CutPrefix(reader, "team:"); ok {
				isMember := func(members []string) certainty { return sure(slices.Contains(members, user)) }
				granted = max(granted, across(h.teams[team].during(w), isMember))
			}
		}
		return granted
	})
	return min(exists, max(across(repo.public.during(w), sure), listed))
}

// canReadAs says whether the user could read the repository under this name.
func (h *history) canReadAs(user string, repo *repository, name string, w window) certainty {
	return min(h.canRead(user, repo, w), repo.named(name, w))
}
