package query

import (
	"fmt"
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"
	"unicode/utf8"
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
		if candidate == "" || wideClasses(candidate) > MaxWideClasses {
			break
		}
		if _, err := syntax.Parse(candidate, syntax.Perl); err == nil {
			return "/" + candidate + "/"
		}
	}
	return ""
}

func (t token) readsContent() bool {
	return t.kind == tokenTerm && (t.qualifier == "" || t.qualifier == "content")
}

// flaggedRegex matches /regex/flags at the start of a text.
var flaggedRegex = regexp.MustCompile(`^/((?:\\.|\[[^\]]*\]|[^\\/])+)/([gimsu]{1,4})(?:[\s)]|$)`)

// regexFlags finds /retry/i, which is a literal, as /usr/bin is.
func regexFlags(r *review, i int) *finding {
	t := r.tokens[i]
	if t.kind != tokenTerm || t.form != bare {
		return nil
	}
	match := flaggedRegex.FindStringSubmatchIndex(r.source[t.valueAt:])
	if match == nil {
		return nil
	}
	source, flags := r.source[t.valueAt+match[2]:t.valueAt+match[3]], r.source[t.valueAt+match[4]:t.valueAt+match[5]]
	if t.qualifier == "path" && flags != "i" {
		return nil // It is a path such as /docs/ui.
	}
	if strings.Contains(flags, "s") {
		source = "(?s)" + source
	}
	if strings.Contains(flags, "i") && r.exactCase() {
		source = "(?i)" + source
	}
	return found(likely, "A regex takes no flags after its closing slash: with them it is searched for as it stands. Case is ignored anyway, and other flags go inside, as in /(?s)a.b/.",
		edit{t.valueAt, t.valueAt + match[5], "/" + source + "/"})
}

func (r *review) exactCase() bool {
	for _, t := range r.tokens {
		if t.kind == tokenCase {
			return t.value == "yes"
		}
	}
	return false
}

// brokenSlashes finds a regex that was read as words, since it has a slash too many or too few.
func brokenSlashes(r *review, i int) *finding {
	t := r.tokens[i]
	if !t.readsContent() || t.form != bare || !strings.Contains(r.source[t.valueAt:], "/") {
		return nil
	}
	const lacksOne = "A regex needs a slash at each end. With only one, it is searched for as it stands."
	mend := func(hint, source string, end int) *finding {
		if !looksLikeRegex(source) || asRegex(source) == "" {
			return nil
		}
		return found(likely, hint, edit{t.valueAt, end, asRegex(source)})
	}
	end := r.endOfOpenRegex(i)
	if !strings.HasPrefix(t.value, "/") {
		source, isClosed := strings.CutSuffix(r.source[t.valueAt:end], "/")
		if !isClosed || strings.Contains(source, "/") {
			return nil
		}
		return mend(lacksOne, source, end)
	}
	if strings.HasPrefix(t.value, "//") || strings.HasPrefix(t.value, "/*") {
		return nil // It is a comment.
	}
	last := i
	for ; ; last++ {
		stop := r.tokens[last].end
		if stop >= end && stop > t.valueAt+1 && r.source[stop-1] == '/' {
			const hint = `A slash inside a regex is written \/. Without that, the whole is searched for as it stands.`
			return mend(hint, r.source[t.valueAt+1:stop-1], stop)
		}
		if !r.tokens[last+1].isText() {
			break
		}
	}
	// Where a word that is plainly part of the regex follows, the regex goes on.
	for ; last > i; last-- {
		if looksLikeRegex(r.typed(r.tokens[last])) {
			end = max(end, r.tokens[last].end)
			break
		}
	}
	source := r.source[t.valueAt+1 : end]
	if strings.Contains(strings.ReplaceAll(source, `\/`, ""), "/") {
		return nil // The first slash is one of a path.
	}
	return mend(lacksOne, source, end)
}

// endOfOpenRegex returns where the regex that begins at token i ends. A class
// or a choice may go on after a space, as in [^ ]+ and (get|set value)s.
func (r *review) endOfOpenRegex(i int) int {
	t := r.tokens[i]
	isOpen := func(source string) bool {
		return slices.ContainsFunc(strayOperators(source), func(at int) bool {
			return source[at] == '[' || source[at] == '(' && strings.Contains(source[at:], "|")
		})
	}
	for last := i; r.tokens[last].isText() || last == i; last++ {
		if end := r.tokens[last].end; !isOpen(r.source[t.valueAt:end]) {
			return end
		}
	}
	return t.end
}

// missingSlashes finds a regex that is written as a literal.
func missingSlashes(r *review, i int) *finding {
	t := r.tokens[i]
	if !t.readsContent() || t.form == slashed {
		return nil
	}
	source := r.typedValue(t)
	if t.form == quoted {
		source = source[1 : len(source)-1]
	}
	if !looksLikeRegex(source) {
		return nil
	}
	hint, certainty, end := regexHint, likely, t.end
	switch {
	case t.form == quoted && len(source) > 2 && source[0] == '/' && source[len(source)-1] == '/':
		hint, source = "In quotes, a regex is searched for as it stands.", source[1:len(source)-1]
	case t.form == quoted && !r.isCommand():
		certainty = guess // Quotes are how one asks for text as it stands.
	case t.form == bare:
		end = r.endOfOpenRegex(i)
		source = r.source[t.valueAt:end]
	}
	regex := asRegex(source)
	if regex == "" {
		return nil
	}
	return found(certainty, hint, edit{t.valueAt, end, regex})
}

var (
	fileGlob = regexp.MustCompile(`^(?:[\w./*-]*/)?\*[\w*-]*\.(?:\w+|\{[\w,]+\})$|^\*\*/`)
	wildWord = regexp.MustCompile(`^\*?\pL[\pL\pN_.-]+(?:\*[\pL\pN_.-]{2,})*\*?$`)
)

// wildcards finds *.go and get*Name outside path:.
func wildcards(r *review, i int) *finding {
	t := r.tokens[i]
	if !t.readsContent() || t.form != bare || !strings.Contains(t.value, "*") {
		return nil
	}
	if t.isWord() && fileGlob.MatchString(t.value) {
		return found(likely, "A glob works only after path:.", edit{t.at, t.at, "path:"})
	}
	if !wildWord.MatchString(t.value) || strings.Contains(t.value, ".*") {
		return nil
	}
	const hint = "* is no wildcard in a word. A word is found inside longer ones anyway, and a /regex/ can leave a gap."
	word := strings.Trim(t.value, "*")
	if strings.Contains(word, "*") {
		word = "/" + strings.ReplaceAll(regexp.QuoteMeta(word), `\*`, `.*`) + "/"
	}
	return found(guess, hint, edit{t.valueAt, t.end, word})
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
	grepSigns            = regexp.MustCompile(`[\pL\pN]\\\|[\pL\pN]|\\<\pL+\\>|\\\{\d+,?\d*\\\}`)
)

// misleadingRegex finds valid regexes that mean something else in Go than in the tools that people know.
func misleadingRegex(r *review, i int) *finding {
	t := r.tokens[i]
	if t.kind != tokenTerm || t.form != slashed {
		return nil
	}
	mend := func(source string) edit { return edit{t.valueAt, t.end, "/" + source + "/"} }
	if mended := unicodeBoundaries(t.value); mended != t.value {
		return found(sure, `\b knows only ASCII letters, so beside any other it doesn't find the edge of a word.`, mend(mended))
	}
	switch {
	case bareNamedClass.MatchString(t.value) && !strings.Contains(t.value, "[[") && !strings.Contains(t.value, ":]]"):
		return found(sure, "A named class goes inside another pair of brackets, as in [[:alpha:]].", mend(bareNamedClass.ReplaceAllString(t.value, "$1[$2]")))
	case openRepeat.MatchString(t.value):
		return found(likely, "In Go's syntax, {,n} is text. Write {0,n}.", mend(openRepeat.ReplaceAllString(t.value, "{0,$1}")))
	case boundaryBesideMark.MatchString(t.value):
		return found(likely, `\b beside punctuation needs a letter or digit on its other side.`, mend(boundaryBesideMark.ReplaceAllString(t.value, "$1$2")))
	case grepSigns.MatchString(t.value):
		mended := grepRepeat.ReplaceAllString(grepGroup.ReplaceAllString(t.value, "($1)"), "{$1}")
		return found(likely, `Unlike in grep, \|, \<, \> and \{ match those characters. Write |, \b and { for the operators.`, mend(grepSyntax.Replace(mended)))
	case strings.Contains(t.value, `\r\n`):
		return found(likely, `A line ends in \n alone, even in a file that was saved with \r\n.`, mend(strings.ReplaceAll(t.value, `\r\n`, `\n`)))
	case strings.Contains(t.value, `\w`) && utf8.RuneCountInString(t.value) < len(t.value) && !strings.Contains(t.value, "["):
		return found(guess, `\w matches only ASCII letters. \pL matches any.`, mend(strings.ReplaceAll(t.value, `\w`, `[\pL\pN_]`)))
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
func unescapedCode(t token, mend func(string) edit) *finding {
	const hint = "In a regex, %s. Put a backslash before it to match the character."
	switch {
	case dollarStart.MatchString(t.value) && !strings.Contains(t.value, "["):
		return found(likely, fmt.Sprintf(hint, "$ is the end of a line"), mend(dollarStart.ReplaceAllString(t.value, `$1\$$$2`)))
	case emptyCall.MatchString(t.value):
		return found(sure, fmt.Sprintf(hint, "a parenthesis makes a group"), mend(emptyCall.ReplaceAllString(t.value, `$1\(\)`)))
	case plainCode.MatchString(t.value):
		return found(likely, "In a regex, parentheses and brackets are syntax. Quotes search for code as it stands.", edit{t.valueAt, t.end, Quote(t.value)})
	}
	return nil
}

// unicodeBoundaries replaces each \b that stands beside a letter outside ASCII.
func unicodeBoundaries(source string) string {
	source = boundaryBeforeLetter.ReplaceAllStringFunc(source, func(match string) string {
		if rest, ok := strings.CutPrefix(match, `\b`); ok {
			return `(?:^|[^\pL\d_])` + rest
		}
		return match
	})
	return boundaryAfterLetter.ReplaceAllString(source, `$1(?:[^\pL\d_]|$$)`)
}

// severalLines finds a quoted literal with a line break, which no line can match.
func severalLines(r *review, i int) *finding {
	t := r.tokens[i]
	if !t.readsContent() || t.form != quoted || !strings.Contains(t.value, "\n") {
		return nil
	}
	lines := strings.Split(t.value, "\n")
	for i, line := range lines {
		lines[i] = slashEscaper.Replace(regexp.QuoteMeta(strings.Trim(line, spaces)))
	}
	return found(likely, `A literal is matched against each line alone. A regex with \n can span lines.`,
		edit{t.valueAt, t.end, "/" + strings.Join(lines, `\s*\n\s*`) + "/"})
}
