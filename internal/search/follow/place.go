package follow

import (
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/search/symbols"
)

// Place stands for the first name of code that has one of a text's bytes from Start up to End.
type Place struct {
	Start, End int
	// Name, if set, is how it must be spelled. It may have a qualifier, as in cli.Main.
	Name string
}

// At returns the place of one byte.
func At(offset int) Place { return Place{Start: offset, End: offset + 1} }

// nameIn returns an empty name if the place has none.
func (p Place) nameIn(g symbols.Grammar, text []byte) symbols.Name {
	qualified := query.SplitName(p.Name)
	for name := range symbols.Names(g, text) {
		switch spelling := text[name.Start:name.End]; {
		case name.Start >= p.End:
			return symbols.Name{}
		case name.End <= p.Start:
		case p.Name == "" || string(spelling) == p.Name:
			return name
		case qualified != nil && string(spelling) == qualified.Name && string(name.Qualifier) == qualified.Owner:
			return name
		}
	}
	return symbols.Name{}
}
