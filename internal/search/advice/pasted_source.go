package advice

import (
	"regexp"
	"slices"
	"strings"

	"github.com/spur-search/spur/internal/search/linguist"
	"github.com/spur-search/spur/internal/search/query"
)

// A message's text doesn't tell which of its words were filled in, or where its source breaks the string. The index does:
// the source has some run of the words between two signs, such as a quote and a placeholder. So a suggestion is tried before it
// is given. If it finds no code, ever shorter runs are searched for, and the line that is most like the message is suggested.

const (
	// mostRunWords bounds the searches. The last words of a message are kept, since the innermost error comes last.
	mostRunWords = 40
	// comparedFiles is how many results of a search are compared with the message.
	comparedFiles = 30
	// A line must have so many hundredths of the letters of the layers that it has words of. The rest may be values.
	leastLikeness = 40
	// mostPlaceholder is how far from the message's words a suggestion goes on, to the end of their string.
	mostPlaceholder = 12

	beforeRun = `(?:^|[^\w ]|%[-\d.]*\w|\$\w+) ?`
	afterRun  = ` ?(?:[^\w ]|$)`
)

var (
	// runLetters has the least length of a run in each search. One of the first length is rare enough without signs around it.
	runLetters = []int{28, 16, 8}
	runWord    = regexp.MustCompile(`[\pL\d_]+(?:'\pL+)?`)
)

// tryMessage returns a query that finds the source of a pasted message, or "". guess is the first to be tried.
// With no message, only the guess is.
func (r *review) tryMessage(passage query.Passage, guess, message string) string {
	codeWith := func(text string) []File {
		source := replacePassage(r.Query, passage, text+" -is:test")
		if text == "" || source == "" {
			return nil
		}
		return slices.DeleteFunc(r.FirstFiles(source, comparedFiles), func(f File) bool { return !linguist.IsCode(f.Language) })
	}
	if message != "" {
		if len(codeWith(guess)) > 0 {
			return replacePassage(r.Query, passage, guess)
		}
		words := wordsOfMessage(message)
		for level := range runLetters {
			if text := likestText(words, codeWith(anyRun(message, words, level))); text != "" {
				return replacePassage(r.Query, passage, query.Quote(text))
			}
		}
	}
	// A message may be in a file of translations, or only in a manual.
	suggestion := replacePassage(r.Query, passage, guess)
	if suggestion == "" || len(r.FirstFiles(suggestion, 1)) == 0 {
		return ""
	}
	return suggestion
}

// placedWord is a word of a message or of a line.
type placedWord struct {
	text       string
	start, end int
	// layer counts the colons before a message's word.
	layer int
}

// wordsOfMessage leaves out plain values, and what the operating system has added.
func wordsOfMessage(message string) (words []placedWord) {
	if last := strings.LastIndex(message, ": "); last >= 0 && systemError.MatchString(message[last+2:]) {
		message = message[:last]
	}
	values := plainValue.FindAllStringIndex(message, -1)
	for _, word := range wordsIn(message) {
		for len(values) > 0 && values[0][1] <= word.start {
			values = values[1:]
		}
		if len(values) == 0 || word.end <= values[0][0] {
			word.layer = strings.Count(message[:word.start], ": ")
			words = append(words, word)
		}
	}
	return words[max(0, len(words)-mostRunWords):]
}

func wordsIn(text string) (words []placedWord) {
	for _, at := range runWord.FindAllStringIndex(text, -1) {
		words = append(words, placedWord{text: text[at[0]:at[1]], start: at[0], end: at[1]})
	}
	return words
}

// anyRun returns a regex for the runs of two or more words whose length is of one level of runLetters, or "" if there are none.
func anyRun(message string, words []placedWord, level int) string {
	var runs []string
	for i, first := range words {
		letters := len(first.text)
		for _, last := range words[i+1:] {
			letters += len(last.text)
			if level > 0 && letters >= runLetters[level-1] {
				break
			}
			if letters < runLetters[level] {
				continue
			}
			runs = append(runs, withGaps(plainValue.Split(message[first.start:last.end], -1), ".+"))
			if level == 0 {
				break // A longer run has this one in it.
			}
		}
	}
	if level == 0 || len(runs) == 0 {
		return regexOfChoices(runs)
	}
	return "/" + beforeRun + "(?:" + strings.Join(runs, "|") + ")" + afterRun + "/"
}

// likestText returns the message as the line that is most like it has it, or "" if none is enough like it.
func likestText(message []placedWord, files []File) (text string) {
	most := 0
	for _, file := range files {
		inMessage, inLine := commonWords(message, wordsIn(file.Line))
		shared := lettersOf(inMessage)
		ofLayers := slices.DeleteFunc(slices.Clone(message), func(word placedWord) bool {
			return !slices.ContainsFunc(inMessage, func(common placedWord) bool { return common.layer == word.layer })
		})
		if shared > most && 100*shared >= leastLikeness*lettersOf(ofLayers) {
			most, text = shared, withPlaceholders(file.Line, inLine[0].start, inLine[len(inLine)-1].end)
		}
	}
	return text
}

// commonWords returns the common subsequence of a and b that has the most letters, as each has it.
func commonWords(a, b []placedWord) (inA, inB []placedWord) {
	letters := make([][]int, len(a)+1) // In a[i:] and b[j:].
	letters[len(a)] = make([]int, len(b)+1)
	for i := range slices.Backward(a) {
		letters[i] = make([]int, len(b)+1)
		for j := range slices.Backward(b) {
			letters[i][j] = max(letters[i+1][j], letters[i][j+1])
			if a[i].text == b[j].text {
				letters[i][j] = letters[i+1][j+1] + len(a[i].text)
			}
		}
	}
	for i, j := 0, 0; i < len(a) && j < len(b); {
		switch {
		case letters[i][j] == letters[i][j+1]:
			j++
		case a[i].text == b[j].text:
			inA, inB = append(inA, a[i]), append(inB, b[j])
			i, j = i+1, j+1
		default:
			i++
		}
	}
	return inA, inB
}

func lettersOf(words []placedWord) (letters int) {
	for _, word := range words {
		letters += len(word.text)
	}
	return letters
}

// withPlaceholders returns a part of a line, widened to the ends of its string where those are near.
func withPlaceholders(line string, start, end int) string {
	const quotes = "\"`"
	if quote := strings.LastIndexAny(line[:start], quotes); quote >= 0 && start-quote <= mostPlaceholder {
		start = quote + 1
	}
	if rest := strings.IndexAny(line[end:], quotes); rest >= 0 && rest < mostPlaceholder {
		end += rest
	}
	return line[start:end]
}
