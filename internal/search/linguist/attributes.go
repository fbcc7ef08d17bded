package linguist

import (
	"strings"

	"github.com/go-enry/go-enry/v2/data"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/search/query"
)

// Attributes is what a push said of one file, which overrides the rules. Zero says nothing.
// Trees, bundles and locations store this number: see docs/formats/tree.md.
type Attributes uint64

// Each property has two bits, at this shift. The language is Linguist's permanent id for it, plus one.
const (
	vendoredShift  = 0
	generatedShift = 2
	testShift      = 4
	languageShift  = 8

	saidTrue  = 1
	saidFalse = 2
)

// PackAttributes leaves out a language that Linguist doesn't know, as GitHub does.
func PackAttributes(given api.Attributes) Attributes {
	packed := said(given.Vendored)<<vendoredShift | said(given.Generated)<<generatedShift | said(given.Test)<<testShift
	if name, ok := query.LookUpLanguage(strings.ToLower(given.Language)); ok {
		packed |= Attributes(data.IDByLanguage[name]+1) << languageShift
	}
	return packed
}

func said(value *bool) Attributes {
	switch {
	case value == nil:
		return 0
	case *value:
		return saidTrue
	default:
		return saidFalse
	}
}

// Unpack undoes PackAttributes.
func (a Attributes) Unpack() api.Attributes {
	given := func(shift int) *bool {
		if a.property(shift, true) != a.property(shift, false) {
			return nil
		}
		return new(a.property(shift, false))
	}
	return api.Attributes{Vendored: given(vendoredShift), Generated: given(generatedShift), Test: given(testShift), Language: a.Override(Class{}).Language}
}

// Override returns a class with all that the attributes say in place of its own.
func (a Attributes) Override(class Class) Class {
	class.Vendored = a.property(vendoredShift, class.Vendored)
	class.Generated = a.property(generatedShift, class.Generated)
	class.Test = a.property(testShift, class.Test)
	if id := int(a >> languageShift); id != 0 {
		class.Language = data.LanguageInfoByID[id-1].Name
	}
	return class
}

func (a Attributes) property(shift int, byRule bool) bool {
	switch a >> shift & (saidTrue | saidFalse) {
	case saidTrue:
		return true
	case saidFalse:
		return false
	default:
		return byRule
	}
}
