package present

import (
	"fmt"
	"slices"

	"github.com/spur-search/spur/api"
)

// OfDefinitions returns the Coverage of a list of definitions.
// It leaves out api.ReasonLimit, for which a page's remedies don't work: a symbol: search finds the others.
func OfDefinitions(list *api.DefinitionList) Coverage {
	covered := Coverage{
		Reasons: list.PartialReasons, Damaged: list.Damaged, DamagedRepos: list.DamagedRepos, Oversized: list.OversizedFiles,
		Shards: list.Shards, Lag: list.Lag, Stale: list.Stale,
	}
	return covered.Without(api.ReasonLimit)
}

// MayHaveOthers reports whether a list of definitions was cut short.
func MayHaveOthers(list *api.DefinitionList) bool {
	return slices.Contains(list.PartialReasons, api.ReasonLimit)
}

// NoSuchName is the error for a name that isn't where the user said. A line of 0 is the whole file.
func NoSuchName(name string, line int) error {
	where := "the file"
	if line > 0 {
		where = fmt.Sprint("line ", line)
	}
	return api.Errorf(api.CodeNotFound, "Comments and strings don't count, nor does a language with no outline. A search with symbol: needs no file.",
		"%s has no name %.80q in its code", where, name)
}
