package advice

import (
	"regexp"
	"slices"
	"strings"

	"github.com/spur-search/spur/internal/search/query"
)

const grepHint = "A query takes no command or flags of grep: they were searched for as text. Use path:, lang:, case:yes, NOT and /regex/."

var (
	grepCommands = []string{"grep", "egrep", "fgrep", "rg", "ag", "ack"}
	// switches are the short flags that take no value.
	switches = regexp.MustCompile(`^-[rRnHhIilLcoEFPsSuwv]{1,5}$`)
	// commonSwitches are typed out of habit even without the command.
	commonSwitches = regexp.MustCompile(`^-(?:[iwvlnEF]|[rR][inwlIE]{0,3}|[inw]{1,2}r[inw]?)$`)
	longSwitches   = map[string]string{
		"--ignore-case": "i", "--smart-case": "i", "--case-sensitive": "s", "--word-regexp": "w", "--invert-match": "v", "--fixed-strings": "F",
		"--recursive": "r", "--line-number": "n", "--files-with-matches": "l", "--extended-regexp": "E", "--hidden": "u", "--no-ignore": "u",
	}
	// valueFlags maps the flags that take a value to what goes before it in a query. That is empty for a flag that is simply dropped.
	valueFlags = map[string]string{
		"--include": "path:", "--glob": "path:", "--iglob": "path:", "-g": "path:", "--exclude": "-path:", "--exclude-dir": "-path:",
		"--type": "lang:", "-t": "lang:", "--type-not": "-lang:", "-T": "-lang:",
		"-A": "", "-B": "", "-C": "", "-m": "", "--context": "", "--color": "",
	}
	joinedValue = regexp.MustCompile(`^(-[ABCm])(\d+)$|^(-[tT])(\w+)$|^(--[a-z-]+)=(.+)$`)
)

// commandLength returns how many tokens at the start of the query name a search command.
func (r *review) commandLength() int {
	start := 0
	for _, word := range []string{"$", "git"} {
		if r.Tokens[start].IsWord() && r.Tokens[start].Value == word {
			start++
		}
	}
	t := r.Tokens[start]
	if t.IsWord() && slices.Contains(grepCommands, t.Value) && r.Tokens[start+1].IsText() {
		return start + 1
	}
	return 0
}

func (r *review) isCommand() bool { return r.commandLength() > 0 }

// grepCommand finds the name of a pasted command, and the folder at its end.
func grepCommand(r *review, i int) *finding {
	t, length := r.Tokens[i], r.commandLength()
	switch {
	case length == 0:
		return nil
	case i == 0:
		return found(likely, grepHint, edit{t.At, r.Tokens[length].At, ""})
	case i > length && t.IsWord() && slices.Contains([]string{".", "./", "*", "--", "-e"}, t.Value), i == length && t.Value == "-e":
		return found(likely, grepHint, r.dropping(i, i))
	}
	return nil
}

// dropping takes out a run of tokens. Unlike removal, it never overlaps its neighbours' edits.
func (r *review) dropping(first, last int) edit {
	return edit{r.Tokens[first].At, r.Tokens[last+1].At, ""}
}

// grepFlag finds the flags of grep and ripgrep, and writes what they do in the query language.
func grepFlag(r *review, i int) *finding {
	t := r.Tokens[i]
	if !t.IsWord() || len(r.Terms) < 2 {
		return nil
	}
	f := r.valueFlag(i)
	if f != nil {
		return f
	}
	letters, isLong := longSwitches[t.Value]
	if !isLong && (commonSwitches.MatchString(t.Value) || r.isCommand() && switches.MatchString(t.Value)) {
		letters = t.Value[1:]
	}
	if letters == "" {
		return nil
	}
	certainty := guess
	switch {
	case r.isCommand():
		certainty = likely
	case i == 0 && r.Tokens[1].IsText():
		certainty = evident
	}
	flag := r.dropping(i, i)
	if strings.Contains(letters, "s") {
		flag.text = "case:yes "
	}
	edits := []edit{flag}
	pattern := slices.IndexFunc(r.Tokens[r.commandLength():], func(t query.Token) bool { return t.IsText() && !strings.HasPrefix(t.Value, "-") })
	if pattern < 0 {
		return nil
	}
	p := r.Tokens[r.commandLength()+pattern]
	if strings.Contains(letters, "v") {
		edits = append(edits, edit{p.At, p.At, "NOT "})
	}
	word := strings.Trim(p.Value, "'")
	if strings.Contains(letters, "w") && !strings.ContainsFunc(word, func(c rune) bool { return !query.IsWordRune(c) }) {
		edits = append(edits, edit{p.At, p.End, wholeWord(word)})
	}
	return found(certainty, grepHint, edits...)
}

// valueFlag reviews --include=*.go, -t go and the like.
func (r *review) valueFlag(i int) *finding {
	flag, value, last := r.Tokens[i].Value, "", i
	match := joinedValue.FindStringSubmatch(flag)
	if match != nil {
		flag, value = match[1]+match[3]+match[5], match[2]+match[4]+match[6]
	} else if r.Tokens[i+1].IsText() {
		value, last = r.Tokens[i+1].Value, i+1
	}
	qualifier, ok := valueFlags[flag]
	value = strings.ReplaceAll(strings.Trim(value, `'"`), `\*`, "*")
	_, isLanguage := query.LookUpLanguage(strings.ToLower(value))
	switch {
	case !ok, value == "":
		return nil
	case strings.HasSuffix(qualifier, "lang:") && !isLanguage && len(query.LanguagesOfExtension(value)) == 0:
		return nil
	case qualifier == "" && (!r.isCommand() || flag != "--color" && strings.Trim(value, "0123456789") != ""):
		return nil
	}
	certainty := guess
	if r.isCommand() || strings.HasSuffix(qualifier, "path:") && (strings.Contains(value, "*") || flag == "--exclude-dir") {
		certainty = likely
	}
	if qualifier == "" {
		return found(certainty, grepHint, r.dropping(i, last))
	}
	excluded, isNegated := strings.CutPrefix(value, "!")
	if isNegated && qualifier == "path:" {
		qualifier, value = "-path:", excluded
	}
	if flag == "--exclude-dir" {
		value = strings.TrimSuffix(value, "/") + "/**"
	}
	return found(certainty, grepHint, edit{r.Tokens[i].At, r.Tokens[last].End, qualifier + asValue(value)})
}
