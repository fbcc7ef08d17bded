package query

import (
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/go-enry/go-enry/v2/data"
)

// choices splits lang:a,b into a token for each language. Any other token is its only choice.
func choices(t token) []token {
	if t.qualifier != "lang" && t.qualifier != "language" || t.form == slashed {
		return []token{t}
	}
	var tokens []token
	for name := range strings.FieldsFuncSeq(t.value, func(r rune) bool { return r == ',' }) {
		choice := t
		choice.value = name
		tokens = append(tokens, choice)
	}
	if len(tokens) == 0 {
		return []token{t}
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
	if language, ok := data.LanguageByAliasMap[strings.ReplaceAll(name, " ", "_")]; ok {
		return language, true
	}
	if language, ok := languageKeys()[separators.Replace(name)]; ok {
		return language, true
	}
	if languages := languagesOfExtension(name); len(languages) == 1 {
		return languages[0], true
	}
	return "", false
}

func languagesOfExtension(name string) []string {
	return data.LanguagesByExtension["."+strings.TrimLeft(name, "*.")]
}
