package advice

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/spur-search/spur/internal/search/query"
)

// A message from a log has values where its source has %d, {name} or " + n + ".

const (
	// leastFixed is how many letters must remain of a message without its values, or the suggestion would find anything.
	leastFixed = 8
	// A guess at the value tries at most maxGuesses words, each with the guessContext words on either side.
	maxGuesses, guessContext = 8, 4
	// In a layer of no more words, none is taken for a value.
	leastClauseWords = 3
)

var (
	// plainValue is what no message has as its own text: a quoted string, a URL, a path, an id, an address or a number.
	plainValue = regexp.MustCompile(`\B(?:"[^"]*"|'[^']*'|` + "`[^`]*`" + `)\B|\w+://[^\s,;)]+|(?:\B|\b[A-Z]:)[~.]*[/\\][\w./\\-]*\w|` +
		`\b(?:0x[0-9a-fA-F]+|[0-9a-f]{8}(?:-[0-9a-f]{4,12}){4}|[0-9a-f]{12,}|[a-z]+(?:[_-][a-z]+)*[_-][a-z]*\d[\w-]*)\b|(?:\B-|\b)\d+(?:[.:,]\d+)*(?:[a-zA-Zµ]{1,3})?\b`)
	messageField = regexp.MustCompile(`(?:\b(?:msg|message)=|"(?:msg|message)": ?)("(?:[^"\\]|\\.)*")`)
	lineBreaks   = regexp.MustCompile(`\s*\n\s*`)
	twoTerms     = regexp.MustCompile(`^\S+ (?:and|or|not|and not) \S+$`)
	// codeMarks are found in code and in format strings, but not in a printed message. weakCodeMarks are found in all three.
	codeMarks     = regexp.MustCompile(`[;{}]$|:=|&&|\|\||%[sdvqw]\b|\{\w*\}`)
	weakCodeMarks = regexp.MustCompile(`[=!]=| = |\w\(\w*[,)]`)
)

// phrasePlace says which files have a query's words in a row.
type phrasePlace uint8

const (
	nowhere phrasePlace = iota
	inTest              // Tests and manuals quote a message as it is printed.
	inDocument
	inSource
)

func (f Facts) phrasePlace() phrasePlace {
	switch {
	case f.Empty || f.LacksPhrase:
		return nowhere
	case f.IsInTest:
		return inTest
	case f.LacksSource:
		return inDocument
	}
	return inSource
}

// pastedMessage finds a message with values in it, a prefix before it, or layers. phrase says where it was found as it stands.
func pastedMessage(text string, phrase phrasePlace) *finding {
	if strings.Count(text, " ") < 2 || phrase > inTest && !strings.ContainsAny(text, "0123456789\"'`/:") {
		return nil
	}
	message, isDecorated := undecorated(text)
	if !readsAsMessage(message, isDecorated) {
		return nil
	}
	hint := "That looks like a message. If values were filled into it, the code that did so has placeholders for them."
	suggestion, layers := withoutValues(message), layersOf(message)
	switch {
	case phrase == inSource:
	case len(layers) > 1 && strings.Count(message, ": ") > 1: // One string seldom has so many parts.
		hint = "That looks like an error that wraps others, each from another place in the source."
		suggestion = anyLayer(layers[len(layers)-1:])
	case suggestion != "":
	case isDecorated && countLetters(message) >= leastFixed:
		hint = "That looks like a message with a prefix, such as a time, a level or a class, which is usually added as it is printed."
		suggestion = query.Quote(message)
	case phrase == nowhere:
		hint, suggestion = "No result has those words in a row. If they are a message, one of them may be a value.", withAnyWordAsValue(message)
	case phrase == inTest:
		hint, suggestion = "The best file with those words in a row is a test. If they are a message, one of them may be a value.", withAnyWordAsValue(message)
	}
	switch {
	case suggestion == "":
		return nil
	case phrase == inSource:
		return &finding{confidence: evident, hint: hint, edits: []edit{{text: suggestion}}, isTried: true}
	}
	return &finding{confidence: sure, hint: hint, edits: []edit{{text: suggestion}}, isTried: true, message: message}
}

// pastedRecord finds a line of a log that has fields, in JSON or as key=value. Only its message is in the source.
func pastedRecord(text string) *finding {
	match := messageField.FindStringSubmatch(text)
	if match == nil || match[0] == text {
		return nil
	}
	message, err := strconv.Unquote(match[1])
	if err != nil || countLetters(message) < leastFixed || strings.ContainsFunc(message, unicode.IsControl) {
		return nil
	}
	f := found(sure, "That looks like a line of a log, whose source usually has only its message.", edit{text: query.Quote(message)})
	f.isTried, f.message = true, message
	return f
}

// readsAsMessage tells a sentence from code, and from a few keywords. isDecorated says that it came with the prefix of one.
func readsAsMessage(text string, isDecorated bool) bool {
	if !isDecorated && twoTerms.MatchString(text) {
		return false
	}
	words := strings.Fields(plainValue.ReplaceAllString(text, ""))
	plain, isSentence := 0, false
	for _, word := range words {
		if isPlainWord(word) {
			plain++
		}
		isSentence = isSentence || query.IsSentenceWord(word) || strings.HasSuffix(word, ":")
	}
	hasValue := plainValue.MatchString(text)
	isCapitalized := text != "" && unicode.IsUpper([]rune(text)[0])
	isSentence = isSentence || hasValue && plain > 2 || isCapitalized && (hasValue || plain >= query.SentenceLength)
	if isDecorated {
		return len(words) >= 2 && 2*plain >= len(words) // Its values may be anything, code included.
	}
	isCode := codeMarks.MatchString(text) || plain < query.SentenceLength && weakCodeMarks.MatchString(text)
	return isSentence && plain >= 2 && 2*plain >= len(words) && !isCode
}

// isPlainWord reports whether a word has only letters, hyphens and apostrophes, besides the punctuation around it.
func isPlainWord(word string) bool {
	core := query.CoreOf(word)
	return core != "" && !strings.ContainsFunc(core, func(r rune) bool { return !unicode.IsLetter(r) && r != '\'' && r != '-' })
}

// withoutValues returns a regex with a gap for each plain value, or "" if there is none, or too little else.
func withoutValues(message string) string {
	fixed := plainValue.Split(message, -1)
	if len(fixed) == 1 || countLetters(strings.Join(fixed, "")) < leastFixed {
		return ""
	}
	return "/" + withGaps(fixed, ".+") + "/"
}

// withAnyWordAsValue returns a regex with a choice for each word that may be the value.
func withAnyWordAsValue(message string) string {
	return regexOfChoices(guessesAtValue(message, leastFixed))
}

// guessesAtValue returns those choices, if they keep so many letters.
func guessesAtValue(message string, leastLetters int) (choices []string) {
	words := strings.Split(message, " ")
	// Values tend to come last.
	for i, word := range slices.Backward(words) {
		core := query.CoreOf(word)
		// In name=value, the value is what follows the sign.
		value := core[strings.LastIndexAny(core, "=:([<")+1:]
		if value == "" || query.IsSentenceWord(value) || len(choices) == maxGuesses {
			continue
		}
		at := strings.LastIndex(word, value)
		before := strings.Join(append(slices.Clone(words[max(i-guessContext, 0):i]), word[:at]), " ")
		after := strings.Join(append([]string{word[at+len(value):]}, words[i+1:min(i+1+guessContext, len(words))]...), " ")
		if countLetters(before+after) >= leastLetters {
			choices = append(choices, withGaps([]string{before, after}, `\W.*`))
		}
	}
	return choices
}

// withGaps writes the text around a message's values as a regex, with gap for each value inside it. A value at the end
// becomes \W, since every placeholder (%d, {n}, " + n) begins with punctuation. One at the start becomes \S.
func withGaps(fixed []string, gap string) string {
	var parts []string
	for _, text := range fixed {
		parts = append(parts, slashEscaper.Replace(regexp.QuoteMeta(text)))
	}
	end := ""
	last := len(parts) - 1
	if parts[last] == "" {
		parts = parts[:last]
		// Of several values, the last may be the source's own text.
		if last == 1 {
			end = `\W`
		}
	}
	if parts[0] == "" {
		return `\S` + strings.Join(parts[1:], gap) + end
	}
	return strings.Join(parts, gap) + end
}

func countLetters(text string) (letters int) {
	for _, r := range text {
		if unicode.IsLetter(r) {
			letters++
		}
	}
	return letters
}
