package advice

import (
	"fmt"
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/spur-search/spur/internal/search/query"
)

const regexHint = "A regex goes between slashes. Without them, it is searched for as it stands."

// regexSigns matches what is common in regexes and rare in code.
var regexSigns = regexp.MustCompile(strings.Join([]string{
	`\\[.()\[\]{}*+?|$^]`,                // f\(
	`\\[wdsWDS](?:[^a-zA-Z]|$)`,          // \w+, but not c:\windows
	`^\\b[^{]*$|\\b$|^\\<\pL.*\\>$`,      // \bword, but not \begin{x}
	`\.\*[^;]|\.\+`,                      // a.*b
	`^[^.]*\.\*$`,                        // a.*, but not java.util.*
	`[\pL\pN)\]]\|[\pL\pN(\[]`,           // a|b, but not a||b
	`^\^[\pL(\[#]|[\pL\pN)\];]\$$`,       // ^a and a$
	`\[\^|\[[^\]]*(?:a-[fz]|A-[FZ]|0-9)`, // [a-z]
	`\[\pL{2}\][\pL*+]`,                  // [Ee]rror
	`^\w+\\s\w+$|\w\{\d+,\d*\}`,          // a\sb and a{2,}
	`\(\?[:ims]`,                         // (?i)
	`[\pL)\]]\?[\pL:]`,                   // colou?r
}, "|"))

// regexSignMarks has a character of each of regexSigns. Most terms have none, and every search asks.
const regexSignMarks = `\*+|^$[{?`

func looksLikeRegex(text string) bool {
	if !strings.ContainsAny(text, regexSignMarks) {
		return false
	}
	isURL := strings.Contains(text, "://") && !strings.ContainsAny(text, `\*|^`) && !strings.Contains(text, "]+") && !strings.Contains(text, "?://")
	return !isURL && regexSigns.MatchString(text)
}

// grepSyntax maps grep's basic regexes to Go's. An escaped backslash maps to itself, so that it starts no escape.
var grepSyntax = strings.NewReplacer(`\\`, `\\`, `\|`, `|`, `\<`, `\b`, `\>`, `\b`)

var slashEscaper = strings.NewReplacer(`\\`, `\\`, `\/`, `\/`, `/`, `\/`)

// asRegex writes source between slashes, with the escapes that it lacks. It returns "" if that doesn't parse.
func asRegex(source string) string {
	source = slashEscaper.Replace(inGoSyntax(grepSyntax.Replace(source)))
	for _, candidate := range []string{source, escapeAt(source, strayOperators(source))} {
		if candidate == "" || query.WideClasses(candidate) > query.MaxWideClasses {
			break
		}
		if _, err := syntax.Parse(candidate, syntax.Perl); err == nil {
			return "/" + candidate + "/"
		}
	}
	return ""
}

func readsContent(t query.Token) bool {
	return t.Kind == query.TokenTerm && (t.Qualifier == "" || t.Qualifier == "content")
}

// flaggedRegex matches /regex/flags at the start of a text.
var flaggedRegex = regexp.MustCompile(`^/((?:\\.|\[[^\]]*\]|[^\\/])+)/([gimsu]{1,4})(?:[\s)]|$)`)

// regexFlags finds /retry/i, which is a literal, as /usr/bin is.
func regexFlags(r *review, i int) *finding {
	t := r.Tokens[i]
	if t.Kind != query.TokenTerm || t.Form != query.Bare {
		return nil
	}
	match := flaggedRegex.FindStringSubmatchIndex(r.Source[t.ValueAt:])
	if match == nil {
		return nil
	}
	source, flags := r.Source[t.ValueAt+match[2]:t.ValueAt+match[3]], r.Source[t.ValueAt+match[4]:t.ValueAt+match[5]]
	if t.Qualifier == "path" && flags != "i" {
		return nil // It is a path such as /docs/ui.
	}
	if strings.Contains(flags, "s") {
		source = "(?s)" + source
	}
	if strings.Contains(flags, "i") && r.ExactCase {
		source = "(?i)" + source
	}
	return found(likely, "A regex takes no flags after its closing slash: with them it is searched for as it stands. Case is ignored anyway, and other flags go inside, as in /(?s)a.b/.",
		edit{t.ValueAt, t.ValueAt + match[5], "/" + source + "/"})
}

// brokenSlashes finds a regex that was read as words, since it has a slash too many or too few.
func brokenSlashes(r *review, i int) *finding {
	t := r.Tokens[i]
	if !readsContent(t) || t.Form != query.Bare || !strings.Contains(r.Source[t.ValueAt:], "/") {
		return nil
	}
	const lacksOne = "A regex needs a slash at each end. With only one, it is searched for as it stands."
	mend := func(hint, source string, end int) *finding {
		if !looksLikeRegex(source) || asRegex(source) == "" {
			return nil
		}
		return found(likely, hint, edit{t.ValueAt, end, asRegex(source)})
	}
	end := r.endOfOpenRegex(i)
	if !strings.HasPrefix(t.Value, "/") {
		source, isClosed := strings.CutSuffix(r.Source[t.ValueAt:end], "/")
		if !isClosed || strings.Contains(source, "/") {
			return nil
		}
		return mend(lacksOne, source, end)
	}
	if strings.HasPrefix(t.Value, "//") || strings.HasPrefix(t.Value, "/*") {
		return nil // It is a comment.
	}
	if source, escapesItsEnd := strings.CutSuffix(t.Value[1:], `\/`); escapesItsEnd && end == t.End && source != "" && asRegex(source) != "" {
		return found(likely, lacksOne+` Inside it, \/ is a slash, and doesn't end it.`, edit{t.ValueAt, t.End, asRegex(t.Value[1:])})
	}
	last := i
	for ; ; last++ {
		stop := r.Tokens[last].End
		if stop >= end && stop > t.ValueAt+1 && r.Source[stop-1] == '/' {
			const hint = `A slash inside a regex is written \/. Without that, the whole is searched for as it stands.`
			return mend(hint, r.Source[t.ValueAt+1:stop-1], stop)
		}
		if !r.Tokens[last+1].IsText() {
			break
		}
	}
	// Where a word that is plainly part of the regex follows, the regex goes on.
	for ; last > i; last-- {
		if looksLikeRegex(r.typed(r.Tokens[last])) {
			end = max(end, r.Tokens[last].End)
			break
		}
	}
	source := r.Source[t.ValueAt+1 : end]
	if strings.Contains(strings.ReplaceAll(source, `\/`, ""), "/") {
		return nil // The first slash is one of a path.
	}
	return mend(lacksOne, source, end)
}

// endOfOpenRegex returns where the regex that begins at token i ends. A class
// or a choice may go on after a space, as in [^ ]+ and (get|set value)s.
func (r *review) endOfOpenRegex(i int) int {
	t := r.Tokens[i]
	isOpen := func(source string) bool {
		return slices.ContainsFunc(strayOperators(source), func(at int) bool {
			return source[at] == '[' || source[at] == '(' && strings.Contains(source[at:], "|")
		})
	}
	for last := i; r.Tokens[last].IsText() || last == i; last++ {
		end := r.Tokens[last].End
		if !isOpen(r.Source[t.ValueAt:end]) {
			return end
		}
	}
	return t.End
}

// missingSlashes finds a regex that is written as a literal.
func missingSlashes(r *review, i int) *finding {
	t := r.Tokens[i]
	if !readsContent(t) || t.Form == query.Slashed {
		return nil
	}
	source := r.typedValue(t)
	if t.Form == query.Quoted {
		source = source[1 : len(source)-1]
	}
	if !looksLikeRegex(source) {
		return nil
	}
	hint, certainty, end := regexHint, likely, t.End
	switch {
	case t.Form == query.Quoted && len(source) > 2 && source[0] == '/' && source[len(source)-1] == '/':
		hint, source = "In quotes, a regex is searched for as it stands.", source[1:len(source)-1]
	case t.Form == query.Quoted && !r.isCommand():
		certainty = guess // Quotes are how one asks for text as it stands.
	case t.Form == query.Bare:
		end = r.endOfOpenRegex(i)
		source = r.Source[t.ValueAt:end]
	}
	regex := asRegex(source)
	if regex == "" {
		return nil
	}
	return found(certainty, hint, edit{t.ValueAt, end, regex})
}

var (
	fileGlob = regexp.MustCompile(`^(?:[\w./*-]*/)?\*[\w*-]*\.(?:\w+|\{[\w,]+\})$|^\*\*/`)
	wildWord = regexp.MustCompile(`^\*?\pL[\pL\pN_.-]+(?:\*[\pL\pN_.-]{2,})*\*?$`)
)

// wildcards finds *.go and get*Name outside path:.
func wildcards(r *review, i int) *finding {
	t := r.Tokens[i]
	if !readsContent(t) || t.Form != query.Bare || !strings.Contains(t.Value, "*") {
		return nil
	}
	if t.IsWord() && fileGlob.MatchString(t.Value) {
		return found(likely, "A glob works only after path:.", edit{t.At, t.At, "path:"})
	}
	if !wildWord.MatchString(t.Value) || strings.Contains(t.Value, ".*") {
		return nil
	}
	const hint = "* is no wildcard in a word. A word is found inside longer ones anyway, and a /regex/ can leave a gap."
	word := strings.Trim(t.Value, "*")
	if strings.Contains(word, "*") {
		word = "/" + strings.ReplaceAll(regexp.QuoteMeta(word), `\*`, `.*`) + "/"
	}
	return found(guess, hint, edit{t.ValueAt, t.End, word})
}

var (
	// The escapes of the two patterns below come in pairs, so that \\b is no \b.
	boundaryBeforeLetter = regexp.MustCompile(`\\\\|\\b((?:\((?:\?:)?(?:[^()|]*\|)*)?\[?[^\P{L}\x00-\x7f])`)
	boundaryAfterLetter  = regexp.MustCompile(`([^\P{L}\x00-\x7f]\]?[?+*]?(?:(?:\|[^()]*)?\))?)\\b`)
	boundaryBesideMark   = regexp.MustCompile(`^\\b(\\[$.+*]|[@#-])|(\\[+)$*\]]|[#;:!=])\\b$`)
	bareNamedClass       = regexp.MustCompile(`(^|[^\[\\^])(\[:(?:alpha|digit|alnum|space|upper|lower|punct|xdigit|blank):\])`)
	openRepeat           = regexp.MustCompile(`\{,(\d+)\}`)
	grepRepeat           = regexp.MustCompile(`\\\{(\d+,?\d*)\\\}`)
	grepGroup            = regexp.MustCompile(`\\\(([^()]*\\\|[^()]*)\\\)`)
	// anyCharacter matches what other tools need for any character or a line break.
	anyCharacter = regexp.MustCompile(`\[(?:\\s\\S|\\S\\s|\\w\\W|\\W\\w|\\d\\D|\\D\\d)\]|\((?:\?:)?(?:\.\|\\s|\\s\|\.)\)`)
	grepSigns    = regexp.MustCompile(`[\pL\pN]\\\|[\pL\pN]|\\<\pL+\\>|\\\{\d+,?\d*\\\}`)
)

// misleadingRegex finds valid regexes that mean something else in Go than in the tools that people know.
func misleadingRegex(r *review, i int) *finding {
	t := r.Tokens[i]
	if t.Kind != query.TokenTerm || t.Form != query.Slashed {
		return nil
	}
	mend := func(source string) edit { return edit{t.ValueAt, t.End, "/" + source + "/"} }
	forUnicode := unicodeBoundaries(t.Value)
	if forUnicode != t.Value && !strings.Contains(t.Value, query.WordEnd) {
		return found(evident, `\b knows only ASCII letters, so beside any other it doesn't find the edge of a word.`, mend(forUnicode))
	}
	switch {
	case bareNamedClass.MatchString(t.Value) && !strings.Contains(t.Value, "[[") && !strings.Contains(t.Value, ":]]"):
		return found(evident, "A named class goes inside another pair of brackets, as in [[:alpha:]].", mend(bareNamedClass.ReplaceAllString(t.Value, "$1[$2]")))
	case openRepeat.MatchString(t.Value):
		return found(likely, "In Go's syntax, {,n} is text. Write {0,n}.", mend(openRepeat.ReplaceAllString(t.Value, "{0,$1}")))
	case boundaryBesideMark.MatchString(t.Value):
		return found(likely, `\b beside punctuation needs a letter or digit on its other side.`, mend(boundaryBesideMark.ReplaceAllString(t.Value, "$1$2")))
	case grepSigns.MatchString(t.Value):
		mended := grepRepeat.ReplaceAllString(grepGroup.ReplaceAllString(t.Value, "($1)"), "{$1}")
		return found(likely, `Unlike in grep, \|, \<, \> and \{ match those characters. Write |, \b and { for the operators.`, mend(grepSyntax.Replace(mended)))
	case readsContent(t) && anyCharacter.MatchString(t.Value) && !r.Terms[r.termOf(t)].Pattern.Multiline:
		return found(evident, withinLineHint, mend("(?s)"+t.Value))
	case strings.Contains(t.Value, `\r\n`):
		return found(likely, `A line ends in \n alone, even in a file that was saved with \r\n.`, mend(strings.ReplaceAll(t.Value, `\r\n`, `\n`)))
	case strings.Contains(t.Value, `\w`) && utf8.RuneCountInString(t.Value) < len(t.Value) && !strings.Contains(t.Value, "["):
		return found(guess, `\w matches only ASCII letters. \pL matches any.`, mend(strings.ReplaceAll(t.Value, `\w`, `[\pL\pN_]`)))
	}
	return unescapedCode(t, mend)
}

var (
	emptyCall = regexp.MustCompile(`(\w)\(\)`)
	// plainCode has a call or an index, and no other regex syntax.
	plainCode   = regexp.MustCompile(`^[\w. ,=;]*\w(?:\([\w., ]+\)|\[\w\])[\w. ,=;]*$`)
	dollarStart = regexp.MustCompile(`(^|[^\\\[])\$([a-zA-Z_{])`)
)

// unescapedCode finds code between slashes whose $ or () was meant as text.
func unescapedCode(t query.Token, mend func(string) edit) *finding {
	const hint = "In a regex, %s. Put a backslash before it to match the character."
	switch {
	case dollarStart.MatchString(t.Value) && !strings.Contains(t.Value, "["):
		return found(likely, fmt.Sprintf(hint, "$ is the end of a line"), mend(dollarStart.ReplaceAllString(t.Value, `$1\$$$2`)))
	case emptyCall.MatchString(t.Value):
		return found(evident, fmt.Sprintf(hint, "a parenthesis makes a group"), mend(emptyCall.ReplaceAllString(t.Value, `$1\(\)`)))
	case plainCode.MatchString(t.Value):
		return found(likely, "In a regex, parentheses and brackets are syntax. Quotes search for code as it stands.", edit{t.ValueAt, t.End, query.Quote(t.Value)})
	}
	return nil
}

// unicodeBoundaries replaces each \b that stands beside a letter outside ASCII.
func unicodeBoundaries(source string) string {
	source = boundaryBeforeLetter.ReplaceAllStringFunc(source, func(match string) string {
		rest, ok := strings.CutPrefix(match, `\b`)
		if ok {
			return `(?:^|[^\pL\d_])` + rest
		}
		return match
	})
	return boundaryAfterLetter.ReplaceAllString(source, `$1(?:[^\pL\d_]|$$)`)
}

// severalLines finds a quoted literal with a line break, which no line can match.
func severalLines(r *review, i int) *finding {
	t := r.Tokens[i]
	if !readsContent(t) || t.Form != query.Quoted || !strings.Contains(t.Value, "\n") {
		return nil
	}
	lines := strings.Split(t.Value, "\n")
	for i, line := range lines {
		lines[i] = slashEscaper.Replace(regexp.QuoteMeta(strings.Trim(line, spaces)))
	}
	return found(likely, `A literal is matched against each line alone. A regex with \n can span lines.`,
		edit{t.ValueAt, t.End, "/" + strings.Join(lines, `\s*\n\s*`) + "/"})
}

const withinLineHint = "A regex is matched against each line alone. With (?s) at its start it may span lines, and . matches a line break too."

// blanksWithinLine finds a regex with a part such as \s* or [^}]*, which would take a line break if it could meet one.
func blanksWithinLine(r *review, i int) *finding {
	t := r.Tokens[i]
	if !readsContent(t) || t.Form != query.Slashed {
		return nil
	}
	pattern := r.Terms[r.termOf(t)].Pattern
	if pattern.Multiline || !pattern.HasClassWith('\n') {
		return nil
	}
	return found(guess, withinLineHint, edit{t.ValueAt, t.End, "/(?s)" + t.Value + "/"})
}

// pastedEscapes finds a literal with \\ or \", which may have been copied from a string in the source.
func pastedEscapes(r *review, i int) *finding {
	t := r.Tokens[i]
	if !r.Empty || r.isMended || !readsContent(t) || t.Form == query.Slashed || r.excludes(t) {
		return nil
	}
	typed := r.typedValue(t)
	if t.Form == query.Quoted {
		typed = typed[1 : len(typed)-1]
	}
	if !strings.Contains(typed, `\\`) && !strings.Contains(typed, `\"`) {
		return nil
	}
	return found(likely, `In a query, \\ stands for \ and \" for ". To find code that has those escapes, write \\\\ and \\\".`, edit{t.ValueAt, t.End, query.Quote(typed)})
}
