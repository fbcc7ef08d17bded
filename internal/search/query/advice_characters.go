package query

import (
	"fmt"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// singlyQuoted matches a whole term, or a qualifier's value, in ‘these’ quotes.
var singlyQuoted = regexp.MustCompile(`(?:^|[ :])([‘‚])[^‘’]+(’)(?: |$)`)

// oddCharacters finds what documents, chat programs and input methods put in place of
// plain characters. It works on the text, since they may keep a query from parsing.
// r.Query is nil in that case.
func oddCharacters(r *review, text string) (findings []*finding) {
	enclosing := map[int]bool{}
	if strings.Contains(text, "’") {
		for _, match := range singlyQuoted.FindAllStringSubmatchIndex(text, -1) {
			enclosing[match[2]], enclosing[match[4]] = true, true
		}
	}
	byHint := map[string]*finding{}
	skipTo := 0
	var t token
	for at, c := range text {
		plain, hint := plainCharacter(c)
		if hint == "" || at < skipTo {
			continue
		}
		if enclosing[at] {
			plain = `"`
		}
		if r.Query != nil && at >= t.end {
			t = r.tokens[indexOf(r.tokens, at+1)-1]
			if r.isDeliberate(t) {
				skipTo = t.end
				continue
			}
		}
		if t.form == quoted && plain == `"` {
			plain = `\"`
		}
		if byHint[hint] == nil {
			byHint[hint] = found(sure, hint)
			findings = append(findings, byHint[hint])
		}
		byHint[hint].edits = append(byHint[hint].edits, edit{at, at + utf8.RuneLen(c), plain})
	}
	return findings
}

// isDeliberate reports whether the odd characters of a token are probably what is searched for.
func (r *review) isDeliberate(t token) bool {
	switch {
	case t.qualifier == "repo", t.qualifier == "org", t.qualifier == "user":
		return false
	case utf8.RuneCountInString(t.value) == 1 && len(r.Terms) == 1, t.form == slashed && strings.ContainsAny(t.value, "[|"):
		return true
	default:
		return !r.Empty && (r.required(t) || utf8.RuneCountInString(t.value) == 1)
	}
}

// plainCharacter returns what an odd character stands for, and a hint that names it. For any other the hint is empty.
func plainCharacter(c rune) (plain, hint string) {
	const quotes = "Typographic quotes are searched for as they stand. Only straight ones quote a phrase, or match those in code."
	switch {
	case c >= ' ' && c <= '~', c < ' ' && isSpace(byte(c)):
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
	t := r.tokens[i]
	if t.kind != tokenTerm || t.form != bare || !strings.ContainsAny(t.value[:1], "'`") {
		return nil
	}
	phrase, rest, closed := strings.Cut(r.source[t.valueAt+1:], t.value[:1])
	end := len(r.source) - len(rest)
	if !closed || phrase == "" || end < t.end || r.tokens[indexOf(r.tokens, end)-1].end != end {
		return nil
	}
	const hint = "Only double quotes quote a phrase. Others are searched for as they stand."
	switch {
	case t.qualifier != "" && t.qualifier != "content":
		return found(likely, hint, edit{t.valueAt, end, asValue(phrase)})
	case looksLikeRegex(phrase) && asRegex(phrase) != "":
		return found(likely, hint+" "+regexHint, edit{t.valueAt, end, asRegex(phrase)})
	case end > t.end || r.isCommand():
		return found(likely, hint, edit{t.valueAt, end, Quote(phrase)})
	}
	return found(guess, hint, edit{t.valueAt, end, Quote(phrase)})
}

// escapedSpace finds my\ docs, as a shell writes it.
func escapedSpace(r *review, i int) *finding {
	t, next := r.tokens[i], tokenAt(r.tokens, i+1)
	if t.kind != tokenTerm || t.form != bare || len(t.value) < 2 || !strings.HasSuffix(t.value, `\`) || !next.isWord() || next.at != t.end+1 {
		return nil
	}
	return found(likely, "A backslash doesn't escape a space. Put the phrase in quotes.",
		edit{t.valueAt, next.end, Quote(strings.TrimSuffix(t.value, `\`) + " " + next.value)})
}
