package rank

import (
	"regexp"
	"slices"
	"strings"

	"github.com/spur-search/spur/internal/search/query"
)

// mostJoined is the most words that are joined into a name. More are a sentence.
const mostJoined = 6

var (
	// proseWord is written as a sentence's words are, and unlike most names. Only the first has a capital.
	proseWord      = regexp.MustCompile(`^[a-z']+[.,:;!?]*$`)
	firstProseWord = regexp.MustCompile(`^[A-Z][a-z']*[.,:;!?]*$`)
)

// addPhrase takes a query of several bare words for a phrase, and for a name: skip list for SkipList, skip_list and skip-list.
func (r *Ranking) addPhrase(q *query.Query) {
	phrase, words := q.Phrase()
	if phrase == nil {
		return
	}
	r.Phrase = phrase
	text, _ := phrase.Literal()
	for i, term := range q.Terms {
		if term.Kind != query.Text {
			continue
		}
		literal, ok := term.Pattern.Literal()
		if ok && strings.Contains(text, literal) {
			r.InPhrase = append(r.InPhrase, i)
		}
	}
	if len(words) >= query.SentenceLength && slices.ContainsFunc(words, query.IsSentenceWord) {
		r.dropProse(q, words[0])
	}
	joined := strings.Join(words, "")
	if len(words) > mostJoined || !isWord(joined) || text != strings.Join(words, " ") {
		return
	}
	// Whoever types func NewHead doesn't mean func NewHeadReader.
	isDeclaration := !slices.ContainsFunc(words[:len(words)-1], func(word string) bool { return !keywords[word] })
	if isDeclaration {
		r.Phrase = phrase.EndingAWord()
	}
	snakeCase := strings.Join(words, "_")
	private := "_" + joined
	hyphenated := strings.Join(words, "-")
	r.Joined = Names{
		Defined:   []string{joined, snakeCase, private},
		Files:     []string{joined, snakeCase, hyphenated},
		isJoined:  true,
		onlyExact: q.ExactCase,
	}
}

// dropProse leaves a sentence's plain words to count only as whole words. Nobody who pastes "could not open the file" wants what defines open.
func (r *Ranking) dropProse(q *query.Query, firstWord string) {
	for _, term := range r.InPhrase {
		word, _ := q.Terms[term].Pattern.Literal()
		if proseWord.MatchString(word) || word == firstWord && firstProseWord.MatchString(word) {
			r.Terms[term].Defined, r.Terms[term].Files = nil, nil
		}
	}
}
