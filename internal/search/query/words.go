package query

import (
	"regexp"
	"strings"
)

// WholeWords rewrites a query so that each literal and regex that is looked for in files matches only as whole words, as grep -w does.
func WholeWords(src string) (string, error) {
	d, err := NewDraft(src)
	if err != nil {
		return "", err
	}
	for i, t := range d.tokens {
		if t.Kind != TokenTerm || t.Qualifier != "" && t.Qualifier != "content" || t.Value == "" {
			continue
		}
		source := `\b(?:` + t.Value + `)\b`
		if t.Form != Slashed {
			source = wordRegex(t.Value)
		}
		qualifier := t.text[:t.ValueAt-t.At]
		t.Form, t.Value, t.text = Slashed, source, qualifier+"/"+source+"/"
		d.tokens[i] = t
	}
	return d.Text()
}

var literalEscaper = strings.NewReplacer("/", `\/`, "\n", `\n`, "path:", `path\:`)

// wordRegex matches a literal that no word runs into. \b knows only ASCII's words, so
// where a literal ends in another letter, the character beside it is matched as well.
func wordRegex(literal string) string {
	runes := []rune(literal)
	return wordEdge(runes[0], "^") + literalEscaper.Replace(regexp.QuoteMeta(literal)) + wordEdge(runes[len(runes)-1], "$")
}

func wordEdge(last rune, lineEdge string) string {
	switch {
	case !IsWordRune(last):
		return ""
	case last < 0x80:
		return `\b`
	}
	return `(?:` + lineEdge + `|[^\pL\pN_])`
}
