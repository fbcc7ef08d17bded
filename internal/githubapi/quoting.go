package githubapi

import (
	"regexp"
	"strconv"
	"strings"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/search/query"
)

// gh puts each argument that has a space or a quotation mark in Go's quotes: all of it, or all after its first colon.

var (
	// quotedRegexEnd matches a regex that gh has quoted from its first colon on, as in /key:" \\d+/", with any character that runs on from it.
	quotedRegexEnd = regexp.MustCompile(`(?:^|\s)\(*/[^:]*:"(?:[^"\\]|\\.)*/"\S?`)
	// quotedValue matches a term whose value is in quotes.
	quotedValue = regexp.MustCompile(`(?s)^-?([a-zA-Z]+):(".*")$`)
	// laterQualifier matches a value that goes on with another qualifier, because several terms were one argument.
	laterQualifier = regexp.MustCompile(`\s-?(?:repo|org|user|language|lang|path|extension|filename):\S`)
)

// quoting reads the quotes of one client.
type quoting struct{ isGh bool }

// unquoted returns what has been put in quotes. ok is false if gh wouldn't have done that, and so the quotes are the user's.
// Only gh writes Go's escapes. For any other client, \n is two characters, as in Spur's language.
func (q quoting) unquoted(text string) (value string, ok bool) {
	if !strings.HasPrefix(text, `"`) {
		return "", false
	}
	value, err := strconv.Unquote(text)
	if !q.isGh {
		tokens, lexErr := query.Lex(text)
		if lexErr != nil || len(tokens) != 2 || tokens[0].Form != query.Quoted {
			return "", false
		}
		value, err = tokens[0].Value, nil
	}
	return value, err == nil && strings.ContainsAny(value, " \"\t\r\n")
}

// mend undoes the quotes that keep a query from being read as it was meant.
func (q quoting) mend(typed string) (string, error) {
	if len(typed) > query.MaxLength {
		return typed, nil
	}
	typed = quotedRegexEnd.ReplaceAllStringFunc(typed, func(found string) string {
		start, quoted, _ := strings.Cut(found, ":")
		if end, ok := q.unquoted(quoted); ok && endsWithRegex(strings.TrimLeft(start, "( \t\r\n")+":"+end) {
			return start + ":" + end
		}
		return found
	})
	tokens, _ := query.Lex(typed) // If that fails, there are none, and the parser will say why.
	var mended strings.Builder
	end := 0
	for _, t := range tokens {
		text, err := q.mendTerm(t, typed[t.At:t.End])
		if err != nil {
			return "", err
		}
		mended.WriteString(typed[end:t.At] + text)
		end = t.End
	}
	return mended.String() + typed[end:], nil
}

// mendTerm makes a line of YAML text again, though its key is a qualifier, as in uses:" actions/checkout".
func (q quoting) mendTerm(t query.Token, text string) (string, error) {
	parts := quotedValue.FindStringSubmatch(text)
	if parts == nil {
		return text, nil
	}
	name := parts[1]
	value, ok := q.unquoted(parts[2])
	isFilter := t.Qualifier != "" && t.Qualifier != "content" || gitHubQualifier.MatchString(text)
	// A user of another client may well want text or a path that begins with a space.
	mayBeMeant := !q.isGh && (name == "content" || name == "path")
	switch {
	case !ok:
	case strings.TrimLeft(value, " \t") != value && !mayBeMeant:
		return query.Quote(strings.TrimSuffix(text, parts[2]) + value), nil
	case q.isGh && isFilter && laterQualifier.MatchString(value), name == "extension" && strings.Contains(value, " "):
		return "", api.Errorf(api.CodeInvalidQuery, "Give each term as an argument of its own.", "%.80q was taken as the value of %s:", value, name)
	}
	return text, nil
}

// endsWithRegex reports whether a text's last term is a valid regex. It is false for /* a comment */.
func endsWithRegex(text string) bool {
	parsed, err := query.Parse(text)
	return err == nil && parsed.Tokens[len(parsed.Tokens)-2].Form == query.Slashed
}

// asValue writes what gh has quoted as a regex, if it is one, and otherwise as a literal.
func asValue(value string) string {
	if parsed, err := query.Parse(value); err == nil && len(parsed.Tokens) == 2 && parsed.Tokens[0].IsText() && endsWithRegex(value) {
		return value
	}
	return query.Quote(value)
}
