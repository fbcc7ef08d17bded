package query

import (
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/go-enry/go-enry/v2/data"
)

// Choices splits lang:a,b into a token for each language. Any other token is its only choice.
func Choices(t Token) []Token {
	if t.Qualifier != "lang" && t.Qualifier != "language" || t.Form == Slashed {
		return []Token{t}
	}
	var tokens []Token
	for name := range strings.FieldsFuncSeq(t.Value, func(r rune) bool { return r == ',' }) {
		choice := t
		choice.Value = name
		tokens = append(tokens, choice)
	}
	if len(tokens) == 0 {
		return []Token{t}
	}
	return tokens
}

// separators are what people leave out of a language's name, or put in.
var separators = strings.NewReplacer(" ", "", "-", "", "_", "", ".", "", `"`, "")

// languageKeys maps each of Linguist's names and aliases, in lower case and without separators, to the language.
var languageKeys = sync.OnceValue(func() map[string]string {
	keys := make(map[string]string, len(data.LanguageByAliasMap))
	// Sorted, so that every process settles a clash in the same way.
	for _, alias := range slices.Sorted(maps.Keys(data.LanguageByAliasMap)) {
		keys[separators.Replace(alias)] = data.LanguageByAliasMap[alias]
	}
	return keys
})

// LookUpLanguage takes, in lower case, a name or alias in any spelling, or an extension that only one language has.
func LookUpLanguage(name string) (language string, ok bool) {
	language, ok = data.LanguageByAliasMap[strings.ReplaceAll(name, " ", "_")]
	if ok {
		return language, true
	}
	language, ok = languageKeys()[separators.Replace(name)]
	if ok {
		return language, true
	}
	languages := LanguagesOfExtension(name)
	if len(languages) == 1 {
		return languages[0], true
	}
	return "", false
}

// LanguageSpellings returns every name and alias that LookUpLanguage knows, without separators, sorted.
func LanguageSpellings() []string { return slices.Sorted(maps.Keys(languageKeys())) }

// WithoutSeparators spells a language's name as LanguageSpellings does.
func WithoutSeparators(name string) string { return separators.Replace(name) }

// LanguagesOfExtension returns those whose files may end in a name such as go, .go or *.go.
func LanguagesOfExtension(name string) []string {
	return data.LanguagesByExtension["."+strings.TrimLeft(name, "*.")]
}
