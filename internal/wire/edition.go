package wire

import "github.com/spur-search/spur/internal/search/edition"

// Edition returns the rules that a request's query is read by, in a cluster of some format.
func (r *BeginRequest) Edition(format uint32) edition.Edition {
	if r.PreviousEdition {
		return edition.Previous
	}
	return edition.Of(format)
}
