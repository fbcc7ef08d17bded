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
	logStamp = `(?:\d+[/:-]\d[\d/:.,TZ+-]{3,}|TRACE|DEBUG|INFO|WARN|WARNING|ERROR|FATAL|(?:\w+\.)+\w+(?:Exception|Error))`
	// leastFixed is how many letters must remain of a message without its values, or the suggestion would find anything.
	leastFixed = 8
	// A guess at the value tries at most maxGuesses words, each with the guessContext words on either side.
	maxGuesses, guessContext = 8, 4
	// Fewer words or letters in a row are in too many files to stand for a message.
	leastClauseWords, leastClauseLetters = 3, 12
)

var (
	// logPrefix is what a logging library puts before a message: a time, a level or an exception, with threads and loggers in brackets.
	logPrefix = regexp.MustCompile(`^(?:\[?` + logStamp + `\]?:? +)(?:(?:\[[^\]]*\]:?|` + logStamp + `:?|-) +)*`)
	// plainValue is what no message has as its own text: a quoted string, a URL, a path, an id, an address or a number.
	plainValue = regexp.MustCompile(`\B(?:"[^"]*"|'[^']*'|` + "`[^`]*`" + `)\B|\w+://[^\s,;)]+|(?:\B|\b[A-Z]:)[~.]*[/\\][\w./\\-]*\w|` +
		`\b(?:0x[0-9a-fA-F]+|[0-9a-f]{8}(?:-[0-9a-f]{4,12}){4}|[0-9a-f]{12,}|[a-z]+(?:[_-][a-z]+)*[_-][a-z]*\d[\w-]*)\b|(?:\B-|\b)\d+(?:[.:,]\d+)*(?:[a-zA-Zµ]{1,3})?\b`)
	// clauseBreak is punctuation, or a word that is written as a name and so may be a value.
	clauseBreak  = regexp.MustCompile(`[:;.!?](?:\s|$)| - |[()\[\]]|\S*(?:\w[_.=]\w|[a-z][A-Z])\S*`)
	messageField = regexp.MustCompile(`(?:\b(?:msg|message)=|"(?:msg|message)": ?)("(?:[^"\\]|\\.)*")`)
	lineBreaks   = regexp.MustCompile(`\s*\n\s*`)
	twoTerms     = regexp.MustCompile(`^\S+ (?:and|or|not|and not) \S+$`)
	// codeMarks are found in code and in format strings, but not in a printed message. weakCodeMarks are found in all three.
	codeMarks     = regexp.MustCompile(`[;{}]$|:=|&&|\|\||%[sdvqw]\b|\{\w*\}`)
	weakCodeMarks = regexp.MustCompile(`[=!]=| = |\w\(\w*[,)]`)
)

// pastedMessage finds a message with values in it. lacksPhrase says that no result has it as it stands.
func pastedMessage(text string, lacksPhrase bool) *finding {
	if strings.Count(text, " ") < 2 || !lacksPhrase && !strings.ContainsAny(text, "0123456789\"'`/") {
		return nil
	}
	message := lineBreaks.ReplaceAllString(logPrefix.ReplaceAllString(text, ""), " ")
	if !readsAsMessage(message) {
		return nil
	}
	hint := "That looks like a message with values in it, which its source doesn't have."
	suggestion := withoutValues(message)
	switch {
	case suggestion != "":
	case !lacksPhrase:
		return nil
	case logPrefix.MatchString(text):
		hint, suggestion = "That looks like a line of a log, whose time and level are in no source.", query.Quote(message)
	default:
		hint, suggestion = "No file has those words in a row. If they are a message, one of them may be a value.", withAnyWordAsValue(message)
	}
	if suggestion == "" {
		return nil
	}
	if !lacksPhrase {
		return found(evident, hint, edit{text: suggestion})
	}
	f := found(sure, hint, edit{text: suggestion})
	clause := firstClause(message)
	if clause != "" && clause != message {
		f.fallback = query.Quote(clause)
	}
	return f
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
	f := found(sure, "That looks like a line of a log, whose source has only its message.", edit{text: query.Quote(message)})
	withValues := pastedMessage(message, true)
	if withValues != nil {
		f.fallback = withValues.edits[0].text
	}
	return f
}

// firstClause returns the first words in a row that are enough to search for, or "". An error often wraps
// others, as in "loading a: open b: no such file", and only the first is likely to be from the caller's own code.
func firstClause(message string) string {
	for _, fixed := range plainValue.Split(message, -1) {
		for _, clause := range clauseBreak.Split(fixed, -1) {
			clause = strings.TrimSpace(clause)
			if len(strings.Fields(clause)) >= leastClauseWords && countLetters(clause) >= leastClauseLetters {
				return clause
			}
		}
	}
	return ""
}

// readsAsMessage tells a sentence from code, and from a few keywords.
func readsAsMessage(text string) bool {
	if twoTerms.MatchString(text) {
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
	isCode := codeMarks.MatchString(text) || plain < query.SentenceLength && weakCodeMarks.MatchString(text)
	return isSentence && plain >= 2 && 2*plain >= len(words) && !isCode
}

// isPlainWord reports whether a word has only letters and apostrophes, besides the punctuation around it.
func isPlainWord(word string) bool {
	core := query.CoreOf(word)
	return core != "" && !strings.ContainsFunc(core, func(r rune) bool { return !unicode.IsLetter(r) && r != '\'' })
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
	words := strings.Split(message, " ")
	var choices []string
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
		if countLetters(before+after) >= leastFixed {
			choices = append(choices, withGaps([]string{before, after}, `\W.*`))
		}
	}
	if len(choices) == 0 {
		return ""
	}
	return "/" + strings.Join(choices, "|") + "/"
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
