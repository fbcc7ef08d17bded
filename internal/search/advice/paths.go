package advice

import (
	"regexp"
	"slices"
	"strings"

	"github.com/spur-search/spur/internal/search/query"
)

var (
	pathRegexSigns = regexp.MustCompile(`\\[.wdb/]\W|\\\.\w+(?:\$|\)|\||$)|\\\.\(|^\^|\$$|^\.\*[^/]*[./]|/\.\*/|\.\+|\(.*\|.*\)`)
	extensionGroup = regexp.MustCompile(`^(?:[\w/*]*/)?\*\.\([\w|]+\)$`)
	lineNumber     = regexp.MustCompile(`^(.*\.\w+)(?::\d+(?::\d+)?:?|#L\d+(?:-L\d+)?|\(\d+(?:,\d+)?\))$`)
	absolutePath   = regexp.MustCompile(`^(?:/(?:home|Users)/|[A-Za-z]:[/\\]).*[^/\\]$`)
	relativeStart  = regexp.MustCompile(`^(?:\.\.?/)+`)
)

// wrongPath reviews the value of a path: term.
func wrongPath(r *review, i int) *finding {
	t := r.Tokens[i]
	if t.Qualifier != "path" || t.Form == query.Slashed {
		return nil
	}
	typed, value := r.typedValue(t), t.Value
	mend := func(certainty confidence, hint, value string) *finding {
		return found(certainty, hint, edit{t.ValueAt, t.End, value})
	}
	const fromRoot = "Paths start at the repository's root, with no ./ before them. A leading / anchors one there."
	switch {
	case value == "./" || value == "." && r.Empty:
		return found(likely, fromRoot, removal(r.Tokens, i))
	case strings.HasPrefix(value, "./"):
		return mend(likely, fromRoot, anchored(value[1:]))
	case relativeStart.MatchString(value) && relativeStart.ReplaceAllString(value, "") != "":
		return mend(likely, fromRoot, asValue(relativeStart.ReplaceAllString(value, "")))
	case strings.HasPrefix(value, "!") && len(value) > 1 && !t.Negated:
		return found(likely, "To exclude paths, write -path:.", edit{t.At, t.End, "-path:" + asValue(value[1:])})
	case extensionGroup.MatchString(typed):
		return mend(likely, "A glob has no (a|b). Write {a,b}.", strings.NewReplacer("(", "{", "|", ",", ")", "}").Replace(typed))
	case t.Form == query.Bare && pathRegexSigns.MatchString(typed) && asRegex(typed) != "":
		return mend(likely, "A regex after path: goes between slashes. Without them it is a glob, or a part of the path.", asRegex(typed))
	case absolutePath.MatchString(value):
		return mend(likely, "Paths start at the repository's root, not at a disk's.", asValue(value[strings.LastIndexAny(value, `/\`)+1:]))
	case strings.Contains(value, `\`):
		return mend(likely, `Folders are separated by /, not by \.`, asValue(strings.ReplaceAll(value, `\`, "/")))
	case t.Form == query.Quoted && strings.Contains(value, "*"):
		return mend(likely, "In quotes, * is no wildcard. In a glob, ? can stand for a space.", strings.ReplaceAll(value, " ", "?"))
	case t.Form == query.Quoted && strings.HasPrefix(value, "/") && len(value) > 1:
		return mend(guess, "In quotes, a leading / doesn't anchor a path at the root.", anchored(value))
	case lineNumber.MatchString(value):
		return mend(likely, "A path has no line number.", asValue(lineNumber.ReplaceAllString(value, "$1")))
	case t.Form == query.Quoted:
		return nil
	case strings.ContainsAny(value, ",|") && !strings.Contains(value, "{"):
		return listedPaths(t)
	}
	return wrongGlob(r, t)
}

// exactPathCase finds a path: that case:yes binds too.
func exactPathCase(r *review, i int) *finding {
	t := r.Tokens[i]
	if t.Qualifier != "path" || !r.ExactCase || strings.ToLower(t.Value) == strings.ToUpper(t.Value) {
		return nil
	}
	pattern, source := r.Terms[r.termOf(t)].Pattern, t.Value
	if pattern.IgnoresCase() || r.PathIsCommon != nil && r.PathIsCommon() {
		return nil
	}
	if t.Form != query.Slashed {
		source = slashEscaper.Replace(pattern.Regexp.String())
	}
	return found(guess, "case:yes makes paths exact too. A regex with (?i) matches a path in any case.", edit{t.ValueAt, t.End, "/(?i)" + source + "/"})
}

// anchored writes a path with a leading slash so that it isn't read as a regex or split at a space.
func anchored(path string) string {
	if strings.ContainsAny(path, spaces+`"()`) {
		return "/^" + slashEscaper.Replace(regexp.QuoteMeta(path[1:])) + "/"
	}
	if strings.HasSuffix(path, "/") {
		return path + "**"
	}
	return path
}

func listedPaths(t query.Token) *finding {
	paths := strings.FieldsFunc(t.Value, func(r rune) bool { return r == ',' || r == '|' })
	if len(paths) < 2 || slices.ContainsFunc(paths, func(path string) bool { return path != asValue(path) }) {
		return nil
	}
	return found(likely, "path: takes one value. Join several with OR, or use a glob such as *.{a,b}.", edit{t.At, t.End, anyOf("path", paths, t.Negated)})
}

var pastedFile = regexp.MustCompile(`^[\w./@-]+\.[a-zA-Z]\w*$`)

// pastedPath finds a file's name as a compiler or a shell prints it: ./src/a.go:12.
func pastedPath(r *review, i int) *finding {
	t := r.Tokens[i]
	if !t.IsWord() {
		return nil
	}
	path := printedPath(t.Value)
	if path == "" {
		return nil
	}
	return found(guess, printedPathHint, edit{t.At, t.End, "path:" + path})
}

const printedPathHint = "A file's path has no ./ before it and no line number after it."

// pastedPlace finds a query whose whole text is a path with a line number, as in cart.go:12.
func pastedPlace(text string) *finding {
	path := printedPath(text)
	if path == "" || !lineNumber.MatchString(text) {
		return nil
	}
	byName := "path:**/" + sourcePath(path)
	if strings.HasPrefix(path, "/") || !strings.Contains(path, "/") {
		return found(sure, printedPathHint, edit{text: byName})
	}
	f := found(sure, printedPathHint, edit{text: "path:" + path})
	f.fallback = byName // It may have been printed from outside the repository.
	return f
}

// printedPath returns a file's path without what was printed around it, or "" if nothing was or the text is no path.
func printedPath(text string) string {
	path := relativeStart.ReplaceAllString(lineNumber.ReplaceAllString(text, "$1"), "")
	// A name with a number after it may as well be a host and a port.
	ending := path[strings.LastIndex(path, ".")+1:]
	isHost := !strings.Contains(text, "/") && (len(query.LanguagesOfExtension(ending)) == 0 || slices.Contains([]string{"com", "org", "io"}, ending))
	if path == text || isHost || !pastedFile.MatchString(path) {
		return ""
	}
	return path
}
