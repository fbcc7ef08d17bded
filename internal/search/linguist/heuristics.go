package linguist

import (
	"reflect"
	"regexp"
	"sync"

	"github.com/go-enry/go-enry/v2/data"
	"github.com/go-enry/go-enry/v2/data/rule"
)

// heuristics holds enry's rules for telling apart the languages of an extension, such as .h.
var heuristics = sync.OnceValue(func() map[string]data.Heuristics {
	byExtension := make(map[string]data.Heuristics, len(data.ContentHeuristics))
	for ext, rules := range data.ContentHeuristics {
		for _, r := range *rules {
			byExtension[ext] = append(byExtension[ext], onDFA(r))
		}
	}
	return byExtension
})

// onDFA moves a rule of one regex onto Spur's matcher, and leaves any other as it is.
// enry doesn't export the regex, so its source is read by reflection. If a new version
// renames the fields, its rules still run, only slowly, and TestHeuristicsRunOnTheDFA fails.
func onDFA(r rule.Heuristic) rule.Heuristic {
	pattern := reflect.ValueOf(r).FieldByName("pattern")
	if pattern.Kind() != reflect.Interface || pattern.Elem().Type() != reflect.TypeFor[*regexp.Regexp]() || pattern.Elem().IsNil() {
		return r
	}
	source := pattern.Elem().Elem().FieldByName("expr")
	if source.Kind() != reflect.String {
		return r
	}
	matcher := lazily(source.String)
	return fastRule{r, func(text []byte) bool { return matcher().Match(text) }}
}

type fastRule struct {
	rule.Heuristic
	matches func(text []byte) bool
}

// Match leaves an empty text to enry, since to Spur's matcher it has no line to match.
func (r fastRule) Match(text []byte) bool {
	if len(text) == 0 {
		return r.Heuristic.Match(text)
	}
	return r.matches(text)
}
