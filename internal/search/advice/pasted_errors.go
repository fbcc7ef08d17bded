package advice

import (
	"regexp"
	"slices"
	"strings"

	"github.com/spur-search/spur/internal/search/query"
)

// An error reaches its reader with more than its source gave it. A runtime or a logger puts a prefix before
// it. And each caller may wrap it in a layer of its own, as in "loading the cart: line 3: unknown item: x".

const (
	month = `(?:Jan|Feb|Mar|Apr|May|Jun|Jul|Aug|Sep|Oct|Nov|Dec)`
	// logTime may begin with a date in words, as in "08 Jan 2027" or "Fri Jan  8".
	logTime = `(?:(?:[A-Z][a-z]{2},? )?(?:\d\d? ` + month + `|` + month + ` +\d\d?,?) (?:\d{4} )?)?\d+[/:-]\d[\d/:.,TZ+-]{3,}`
	// logLevel is a word, or its first four letters with the time in brackets.
	logLevel = `(?:TRAC|DEBU|INFO|WARN|ERRO|FATA|PANI)\[[^\]]*\]|TRACE|DEBUG|INFO|WARN|WARNING|ERROR|FATAL`
	logStamp = `(?:` + logTime + `|` + logLevel + `|(?:\w+\.)+\w+(?:Exception|Error))`
	// logPrefix is a time or a level, with threads and loggers in brackets. Redis puts its process before the time, and a sign for the level after it.
	logPrefix = `(?:\d+:[A-Z] )?\[?` + logStamp + `\]?:? +(?:(?:\[[^\]]*\]:?|` + logStamp + `:?|[-*#.]) +)*`
	// errorClass is known by its ending, or by the package before it.
	errorClass = `(?:(?:\w+(?:\.|::|\\))+(?:[A-Z]\w+|error)|\w*(?:Error|Exception|Warning))`
	// runtimePrefix is what runtimes, compilers and test runners print: a class, a severity with or without a program's name, or a place in a file.
	runtimePrefix = errorClass + `(?: \[\w+\])?: +|(?i:(?:php )?(?:fatal error|error|fatal|panic|warning|caused by))(?:\[\w+\])?: +|` +
		`Uncaught (?:\(in promise\) )?|Unhandled exception\. |Exception in thread "[^"]*" |thread '[^']*' panicked at |E {2,}|` +
		`[\w.-]+: (?i:fatal error|error|fatal|warning)(?: \([^)]*\))?: +|` +
		`[IWEF]\d{4} [\d:.]+ +\d+ \S+:\d+\] |\S+\.\w+:\d+(?::\d+|:in ['\x60][^']*')?: +|` +
		`(?:\S+: )+line \d+: |\S+: \*\*\* `
	// runtimeSuffix is the place in a file that Perl, PHP and readers of settings add, or make's last word.
	runtimeSuffix = `(?: (?:at|in) \S+(?:,? (?:on )?line \d+|:\d+)[.:]?|\. +Stop\.)`

	// A layer with fewer words or letters is a value, a name or a place.
	leastLayerWords, leastLayerLetters = 2, 12
	// mostLayers keeps a suggestion short enough to read. The innermost are kept.
	mostLayers = 4
)

var (
	// decoration is the prefixes of a message, and the class that Ruby prints after one, or a place.
	decoration = regexp.MustCompile(`^(?:` + logPrefix + `|` + runtimePrefix + `)+| \(` + errorClass + `\)$|` + runtimeSuffix + `$`)
	// errorCode is a number in brackets before a layer's own words.
	errorCode = regexp.MustCompile(`^[(\[](?:\w+ )?\d+[)\]] `)
	// systemError is the innermost layer of many errors, and comes from no source that is worth finding.
	systemError = regexp.MustCompile(`(?i)^(?:\[Errno \d+\] )?(?:no such (?:file or directory|host|process|device)|permission denied|access is denied|` +
		`operation (?:not permitted|not supported|timed out)|connection (?:refused|reset by peer|timed out)|(?:not|is) a directory|directory not empty|` +
		`address already in use|no space left on device|too many open files|invalid argument|bad file descriptor|read-only file system|` +
		`network is unreachable|no route to host|input/output error|resource temporarily unavailable|cannot allocate memory|` +
		`context (?:canceled|deadline exceeded)|unexpected EOF|invalid syntax|use of closed network connection)(?: \(os error \d+\))?\.?$`)
)

// undecorated returns a message on one line and without its decoration, and whether it had any.
func undecorated(text string) (message string, isDecorated bool) {
	text = lineBreaks.ReplaceAllString(text, " ")
	message = decoration.ReplaceAllString(text, "")
	return message, message != text
}

// layersOf returns the parts of a message that may each have a source of their own, the outermost first.
func layersOf(message string) []string {
	layers := slices.DeleteFunc(strings.Split(message, ": "), func(part string) bool {
		fixed := plainValue.ReplaceAllString(part, "")
		return len(strings.Fields(fixed)) < leastLayerWords || countLetters(fixed) < leastLayerLetters || systemError.MatchString(part)
	})
	return layers[max(0, len(layers)-mostLayers):]
}

// anyLayer returns a regex for the source of any of some layers, or "" for none.
func anyLayer(layers []string) string {
	var choices []string
	for _, layer := range slices.Backward(layers) {
		layer = errorCode.ReplaceAllString(layer, "")
		choices = append(append(choices, withGaps(plainValue.Split(layer, -1), ".+")), guessesInLayer(layer)...)
	}
	return regexOfChoices(choices)
}

// guessesInLayer returns a choice of a regex for each word that may be a layer's value, if it has no plain one.
func guessesInLayer(layer string) []string {
	if plainValue.MatchString(layer) || len(strings.Fields(layer)) <= leastClauseWords {
		return nil
	}
	return guessesAtValue(layer, leastLayerLetters)
}

// pastedError finds one that was refused for a word such as the last of "Error: no such user: ann".
func (p refusal) pastedError() *finding {
	hasScope := slices.ContainsFunc(p.Tokens, func(t query.Token) bool { return t.Qualifier != "" && t.Value != "" })
	if p.Cause != query.MissingValue || hasScope {
		return nil
	}
	message, isDecorated := undecorated(p.src)
	suggestion := anyLayer(layersOf(message))
	if !isDecorated || suggestion == "" {
		return nil
	}
	return found(evident, "That looks like an error's message, in which "+p.Token.Qualifier+": was read as a qualifier.", edit{0, len(p.src), suggestion})
}

// regexOfChoices returns a regex with these choices, or "" for none.
func regexOfChoices(choices []string) string {
	if len(choices) == 0 {
		return ""
	}
	return "/" + strings.Join(choices, "|") + "/"
}
