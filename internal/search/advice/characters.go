package advice

import (
	"fmt"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"github.com/spur-search/spur/internal/search/query"
)

// singlyQuoted matches a whole term, or a qualifier's value, in ‘these’ quotes.
var singlyQuoted = regexp.MustCompile(`(?:^|[ :])([‘‚])[^‘’]+(’)(?: |$)`)

// oddCharacters finds what documents, chat programs and input methods put in place of
// plain characters. It works on the text, since they may keep a query from parsing.
// r.Query is nil in that case.
func oddCharacters(r *review, text string) (findings []*finding) {
	// enclosing has the offsets of the single quotes that stand around a whole term.
	enclosing := map[int]bool{}
	if strings.Contains(text, "’") {
		for _, match := range singlyQuoted.FindAllStringSubmatchIndex(text, -1) {
			enclosing[match[2]], enclosing[match[4]] = true, true
		}
	}
	byHint := map[string]*finding{}
	skipTo := 0
	var t query.Token
	for at, c := range text {
		plain, hint := plainCharacter(c)
		if hint == "" || at < skipTo {
			continue
		}
		if enclosing[at] {
			plain = `"`
		}
		if r.Query != nil && at >= t.End {
			t = r.Tokens[query.IndexOf(r.Tokens, at+1)-1]
			if r.isDeliberate(t) {
				skipTo = t.End
				continue
			}
		}
		if t.Form == query.Quoted && plain == `"` {
			plain = `\"`
		}
		if byHint[hint] == nil {
			byHint[hint] = found(evident, hint)
			findings = append(findings, byHint[hint])
		}
		byHint[hint].edits = append(byHint[hint].edits, edit{at, at + utf8.RuneLen(c), plain})
	}
	return findings
}

// isDeliberate reports whether the odd characters of a token are probably what is searched for.
func (r *review) isDeliberate(t query.Token) bool {
	switch {
	case t.Qualifier == "repo", t.Qualifier == "org", t.Qualifier == "user", t.Qualifier == "topic":
		return false
	case utf8.RuneCountInString(t.Value) == 1 && len(r.Terms) == 1, t.Form == query.Slashed && strings.ContainsAny(t.Value, "[|"):
		return true
	default:
		return !r.Empty && (r.required(t) || utf8.RuneCountInString(t.Value) == 1)
	}
}

// plainCharacter returns what an odd character stands for, and a hint that names it. For any other the hint is empty.
func plainCharacter(c rune) (plain, hint string) {
	const quotes = "Typographic quotes are searched for as they stand. Only straight ones quote a phrase, or match those in code."
	switch {
	case c >= ' ' && c <= '~', c < ' ' && strings.ContainsRune(spaces, c):
		return "", ""
	case strings.ContainsRune("“”„‟«»″＂", c):
		return `"`, quotes
	case strings.ContainsRune("‘’‚‛′´ʼ", c):
		return "'", quotes
	case strings.ContainsRune("‐‑‒–—―−", c):
		return "-", fmt.Sprintf("%c (%[1]U) is a typographic dash, which doesn't match a hyphen.", c)
	case unicode.IsSpace(c) && c != '\v' && c != '\f':
		return " ", fmt.Sprintf("The query has a no-break space or another unusual one (%U), which neither separates terms nor matches a plain space.", c)
	case unicode.In(c, unicode.Cf, unicode.Cc):
		return "", fmt.Sprintf("The query has an invisible character (%U), which is searched for like any other.", c)
	case c == '…', 'ﬀ' <= c && c <= 'ﬆ', '！' <= c && c <= '～' && !strings.ContainsRune("！，；？", c):
		// The full-width marks that are left out are the ordinary ones of Chinese and Japanese.
		return norm.NFKC.String(string(c)), "The query has full-width or joined characters, which don't match the plain ones that they look like."
	}
	return "", ""
}

// singleQuotes finds 'a phrase' or `a phrase`, whose quotes are searched for, and whose spaces split it.
func singleQuotes(r *review, i int) *finding {
	t := r.Tokens[i]
	if t.Kind != query.TokenTerm || t.Form != query.Bare || !strings.ContainsAny(t.Value[:1], "'`") {
		return nil
	}
	phrase, rest, closed := strings.Cut(r.Source[t.ValueAt+1:], t.Value[:1])
	end := len(r.Source) - len(rest)
	if !closed || phrase == "" || end < t.End || r.Tokens[query.IndexOf(r.Tokens, end)-1].End != end {
		return nil
	}
	const hint = "Only double quotes quote a phrase. Others are searched for as they stand."
	switch {
	case t.Qualifier != "" && t.Qualifier != "content":
		return found(likely, hint, edit{t.ValueAt, end, asValue(phrase)})
	case looksLikeRegex(phrase) && asRegex(phrase) != "":
		return found(likely, hint+" "+regexHint, edit{t.ValueAt, end, asRegex(phrase)})
	case end > t.End || r.isCommand():
		return found(likely, hint, edit{t.ValueAt, end, query.Quote(phrase)})
	}
	return found(guess, hint, edit{t.ValueAt, end, query.Quote(phrase)})
}

// escapedSpace finds my\ docs, as a shell writes it.
func escapedSpace(r *review, i int) *finding {
	t, next := r.Tokens[i], query.TokenAt(r.Tokens, i+1)
	if t.Kind != query.TokenTerm || t.Form != query.Bare || len(t.Value) < 2 || !strings.HasSuffix(t.Value, `\`) || !next.IsWord() || next.At != t.End+1 {
		return nil
	}
	return found(likely, "A backslash doesn't escape a space. Put the phrase in quotes.",
		edit{t.ValueAt, next.End, query.Quote(strings.TrimSuffix(t.Value, `\`) + " " + next.Value)})
}
