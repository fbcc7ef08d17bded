package rank

import (
	"regexp"
	"strings"

	"github.com/spur-search/spur/internal/search/query"
)

// mostJoined words make a name. More are a sentence.
const mostJoined = 6

var joinable = regexp.MustCompile(`^\w+$`)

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
		if literal, ok := term.Pattern.Literal(); ok && strings.Contains(text, literal) {
			r.InPhrase = append(r.InPhrase, i)
		}
	}
	joined := strings.Join(words, "")
	if len(words) > mostJoined || !joinable.MatchString(joined) || text != strings.Join(words, " ") {
		return
	}
	defined := []string{joined, strings.Join(words, "_")}
	r.Joined = Names{Defined: defined, Files: append(defined, strings.Join(words, "-")), isJoined: true, onlyExact: q.ExactCase}
}
