// Package edition names the rules that decide what a query matches and in which order.
//
// Twins must answer alike, and a cursor is a position in one order. So a release that changes those rules keeps the last release's
// too, and every page of a search goes by the edition that the cluster had at its first page. The old rules stay in the code behind
// tests of an Edition, and go with the support for that release's format.
package edition

// Edition is one set of rules. The zero Edition is the current one.
type Edition uint8

// The editions.
const (
	Current Edition = iota
	// Previous has the rules of format 6. They lack some definitions, and take Unicode's spaces for letters.
	Previous
)

// currentSince is the first format of a cluster that has the current rules.
const currentSince = 7

// Of returns the edition for a search that began while the cluster had a format. Format 6 itself reports zero.
func Of(format uint32) Edition {
	if format < currentSince {
		return Previous
	}
	return Current
}
