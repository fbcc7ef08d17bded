package advice

import (
	"regexp"
	"slices"
	"strings"

	"github.com/spur-search/spur/internal/search/query"
)

// A message's text doesn't tell which of its words were filled in, or where its source breaks the string. The index does:
// the source has some run of the words between two signs, such as a quote and a placeholder. So a suggestion is tried before it
// is given. If it finds no code, or only a copy with other values, ever shorter runs are searched for, and the line that is most like the message is suggested.

const (
	// mostRunWords bounds the searches. Of a longer message, the first words are kept, and the last, since the innermost error comes last.
	mostRunWords = 40
	// mostRunBytes keeps a run from spanning the words that are left out.
	mostRunBytes = 120
	// comparedFiles is how many results of a search are compared with the message.
	comparedFiles = 30
	// A line must have so many hundredths of the letters of the layers that it has words of, or as many as the longest runs. The rest may be values, or on other lines.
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
	// stringEnd follows the last of a message's words in its source: only signs come before a placeholder, or the end of the string or of the line.
	stringEnd = regexp.MustCompile(`^[^\pL\d]*(?:[%{$]|\\[nt]|["'\x60]\s*[,)+;.\]]|$)`)
)

// tryMessage returns a query that finds the source of a pasted message, or "". guess is the first to be tried.
// With no message, only the guess is.
func (r *review) tryMessage(passage query.Passage, guess, message string) string {
	within := sourceScope{program: programOf(r.Source[passage.At:passage.End])}
	codeWith := func(text string) []File {
		source := replacePassage(r.Query, passage, text+within.String()+" -is:test")
		if text == "" || source == "" {
			return nil
		}
		return within.narrow(r.FirstFiles(source, comparedFiles))
	}
	if message != "" {
		words, guessed := wordsOfMessage(message), codeWith(guess)
		isCopy := func(f File) bool { return likenessOf(words, f.Line).goesOn }
		if len(guessed) > 0 && !isCopy(guessed[0]) {
			return replacePassage(r.Query, passage, guess+within.String())
		}
		best := likest(likeness{}, words, guessed)
		for level := 0; level < len(runLetters) && (best.text == "" || best.goesOn); level++ {
			best = likest(best, words, codeWith(anyRun(message, words, level)))
		}
		if best.text != "" {
			return replacePassage(r.Query, passage, query.Quote(best.text)+within.String())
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
	layers := strings.Split(message, ": ")
	values := plainValue.FindAllStringIndex(message, -1)
	for _, word := range wordsIn(message) {
		for len(values) > 0 && values[0][1] <= word.start {
			values = values[1:]
		}
		word.layer = strings.Count(message[:word.start], ": ")
		isValue := len(values) > 0 && word.end > values[0][0]
		if !isValue && (word.layer == 0 || !systemError.MatchString(layers[word.layer])) {
			words = append(words, word)
		}
	}
	if len(words) > mostRunWords {
		words = slices.Delete(words, mostRunWords/2, len(words)-mostRunWords/2)
	}
	return words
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
			if level > 0 && letters >= runLetters[level-1] || last.end-first.start > mostRunBytes {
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
	if level > 0 && len(runs) > 0 {
		runs = []string{beforeRun + "(?:" + strings.Join(runs, "|") + ")" + afterRun}
	}
	// A plain word that was filled in leaves only short runs on its two sides, but together they are as rare as one of this level.
	if level == 1 {
		for _, layer := range layersOf(message) {
			runs = append(runs, guessesInLayer(layer)...)
		}
	}
	return regexOfChoices(runs)
}

// likeness is how like a message a line is. The zero value is that of a line which isn't enough like it.
type likeness struct {
	// text is the message as the line has it.
	text string
	// letters counts those that they share, and layer is the innermost with any.
	letters, layer int
	// goesOn says that the line's string goes on with other words, as a copy with a value does.
	goesOn bool
}

func likenessOf(message []placedWord, line string) likeness {
	inMessage, inLine := commonWords(message, wordsIn(line))
	shared := lettersOf(inMessage)
	ofLayers := slices.DeleteFunc(slices.Clone(message), func(word placedWord) bool {
		return !slices.ContainsFunc(inMessage, func(common placedWord) bool { return common.layer == word.layer })
	})
	if shared == 0 || shared < runLetters[0] && 100*shared < leastLikeness*lettersOf(ofLayers) {
		return likeness{}
	}
	end := inLine[len(inLine)-1].end
	text := withPlaceholders(line, inLine[0].start, end)
	return likeness{text: text, letters: shared, layer: inMessage[len(inMessage)-1].layer, goesOn: !stringEnd.MatchString(line[end:])}
}

func (l likeness) beats(other likeness) bool {
	switch {
	case l.letters != other.letters:
		return l.letters > other.letters
	case l.goesOn != other.goesOn:
		return other.goesOn
	}
	return l.layer > other.layer
}

// likest returns the best of a likeness and those of some files' lines.
func likest(best likeness, message []placedWord, files []File) likeness {
	for _, file := range files {
		if next := likenessOf(message, file.Line); next.beats(best) {
			best = next
		}
	}
	return best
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
		end += max(rest, 1) // With no placeholder, only the quote tells it from a copy that has a value.
	}
	return line[start:end]
}
