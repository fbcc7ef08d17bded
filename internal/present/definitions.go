package present

import (
	"fmt"
	"slices"

	"github.com/spur-search/spur/api"
)

// OfDefinitions returns the Coverage of a list of definitions.
// It leaves out api.ReasonLimit, for which a page's remedies don't work: a symbol: search finds the others.
func OfDefinitions(list *api.DefinitionList) Coverage {
	return Coverage{Reasons: list.PartialReasons, Shards: list.Shards, Lag: list.Lag, Stale: list.Stale}.Without(api.ReasonLimit)
}

// MayLackTheDefinition reports whether a list was cut short with no definition that is surely the right one.
func MayLackTheDefinition(list *api.DefinitionList) bool {
	return !list.Sure && slices.Contains(list.PartialReasons, api.ReasonLimit)
}

// WorthShowing returns the definition that the server is sure of, or else all the candidates.
func WorthShowing(list *api.DefinitionList) []api.Definition {
	if list.Sure && len(list.Definitions) > 1 {
		return list.Definitions[:1]
	}
	return list.Definitions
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
