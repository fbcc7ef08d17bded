package rank

// Class is the major part of a file's rank. Lower is better.
type Class uint8

// The classes. symbols.Definition says which definitions are major.
const (
	// Meant is a file with a major definition of the name that the query's words join into, such as
	// SkipList, and MeantMinor one with another. A qualified name is Meant where its earlier parts fit too.
	Meant Class = iota
	MeantMinor
	// MeantNamed is a file that is called by the joined name.
	MeantNamed
	// Phrase is a file that has the query's words in a row.
	Phrase
	// DefinesExactly is a file with a major definition of one of the names, within a match of its term.
	DefinesExactly
	DefinesMinorExactly
	Defines
	DefinesMinor
	// NamedExactly is a file that is called by one of the names, with or without extensions.
	NamedExactly
	Named
	// WordExactly is a file whose matches hold the names as whole words.
	WordExactly
	Word
	// Other is any other match.
	Other
	// Classes counts them.
	Classes
)

// Basis is what decides a class. Definitions and paths differ between a file's locations, and its text doesn't.
type Basis uint8

// The bases.
const (
	ByNothing Basis = iota
	ByDefinition
	ByPath
	ByPhrase
	ByWords
)

var traits = [Classes + 1]struct {
	basis            Basis
	exactCase, major bool
}{
	Meant:               {basis: ByDefinition, major: true},
	MeantMinor:          {basis: ByDefinition},
	MeantNamed:          {basis: ByPath},
	Phrase:              {basis: ByPhrase},
	DefinesExactly:      {basis: ByDefinition, exactCase: true, major: true},
	DefinesMinorExactly: {basis: ByDefinition, exactCase: true},
	Defines:             {basis: ByDefinition, major: true},
	DefinesMinor:        {basis: ByDefinition},
	NamedExactly:        {basis: ByPath, exactCase: true},
	Named:               {basis: ByPath},
	WordExactly:         {basis: ByWords, exactCase: true},
	Word:                {basis: ByWords},
}

// Basis returns what decides the class. It is ByNothing for Other and Classes.
func (c Class) Basis() Basis { return traits[c].basis }

// ExactCase reports whether a class asks for the case that was typed.
func (c Class) ExactCase() bool { return traits[c].exactCase }

// Major reports whether a class asks for a major definition.
func (c Class) Major() bool { return traits[c].major }

// AnyCase returns the class that asks for the same as c, but ignores case.
func (c Class) AnyCase() Class {
	switch {
	case !c.ExactCase():
		return c
	case c.Basis() == ByDefinition:
		return c + Defines - DefinesExactly
	}
	return c + 1
}
