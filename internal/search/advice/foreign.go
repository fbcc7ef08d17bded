package advice

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/spur-search/spur/internal/search/query"
)

// synonyms maps the qualifiers of GitHub's older search, Sourcegraph, Zoekt, GitLab,
// OpenGrok and Hound to Spur's, where the value can stay as it is.
var synonyms = map[string]string{
	"file": "path", "f": "path", "files": "path", "filename": "path", "filepath": "path", "paths": "path",
	"dir": "path", "directory": "path", "folder": "path", "include": "path",
	"exclude": "-path", "excludefiles": "-path",
	"r": "repo", "repos": "repo", "repository": "repo", "project": "repo",
	"owner": "org", "organization": "org", "organisation": "org", "group": "org", "namespace": "org", "topics": "topic",
	"b": "branch", "branches": "branch", "revision": "ref", "tag": "ref",
	"l": "lang", "languages": "lang", "filetype": "lang",
	"c": "content", "full": "content", "text": "content",
	"defs": "symbol", "def": "symbol", "definition": "symbol", "symbols": "symbol", "function": "symbol", "func": "symbol",
	"refs": "uses", "references": "uses", "usages": "uses", "callers": "uses",
}

// unsupported lists other tools' qualifiers that Spur has nothing like, by the reason.
var unsupported = []struct{ names, reason string }{
	{
		"commit hist author committer message",
		"type:diff searches the lines that commits changed. Spur has no authors or messages.",
	},
	{"before after since until", dateForms},
	{"sort", "Results come best first, or with sort:updated newest first."},
	{"size stars forks pushed created updated license visibility public blob context repogroup repohasfile repohascommitafter", "Spur can't filter by that."},
	{"count timeout patterntype select stable", "It sets an option of another tool."},
}

// qualifierLike matches name:value and name=value. A value that starts with : or // is code or a URL.
var qualifierLike = regexp.MustCompile(`(?s)^([-!]?)([a-zA-Z]+)([:=])([^:=/].*|/[^/].*)$`)

// foreignQualifier finds a literal that was meant as a qualifier.
func foreignQualifier(r *review, i int) *finding {
	t := r.Tokens[i]
	if !t.IsWord() || !strings.ContainsAny(r.typed(t), ":=") {
		return nil
	}
	match := qualifierLike.FindStringSubmatch(r.typed(t))
	if match == nil {
		return nil
	}
	sign := strings.ReplaceAll(match[1], "!", "-")
	typedName, separator, value := match[2], match[3], match[4]
	name := strings.ToLower(typedName)
	if strings.HasSuffix(value, ";") || strings.HasSuffix(value, ",") {
		return nil // It is a declaration, or a field of an object.
	}
	preface := fmt.Sprintf("%s%s%s is not a qualifier here, so it was searched for as text. ", strings.Trim(match[1], "-"), brief(typedName), separator)
	replace := func(certainty confidence, advice, with string) *finding {
		return found(certainty, preface+advice, edit{t.At, t.End, with})
	}
	// The name may be one of Spur's own, in capitals or with = after it.
	own, _ := query.CutQualifier(name + ":x")
	if own != "" {
		if separator == "=" {
			return replace(guess, "Use "+own+":.", sign+own+":"+value)
		}
		return replace(likely, "Use "+sign+own+":.", sign+own+":"+value)
	}
	if separator == "=" {
		return nil
	}
	advice, with := translate(name, value, sign)
	if with != "" {
		return replace(likely, advice, with)
	}
	reason := whyLeaveOut(name, strings.ToLower(value))
	if reason != "" && len(r.Terms) > 1 && (r.Empty || !r.Terms[r.termOf(t)].Positive) {
		return found(likely, preface+reason, removal(r.Tokens, i))
	}
	if reason != "" {
		return found(guess, preface+reason)
	}
	similar := nearest(name, []string{"content", "symbol", "language", "lang", "path", "repo"})
	if similar != "" && len(name) >= len(similar) && len(r.Terms) > 1 {
		return replace(guess, "Did you mean "+similar+":?", sign+similar+":"+value)
	}
	return nil
}

// translate writes another tool's qualifier as Spur's, or returns "" if it has none for it.
func translate(name, value, sign string) (advice, with string) {
	lower := strings.ToLower(value)
	_, isLanguage := query.LookUpLanguage(lower)
	// A dash negates only a qualifier, so a regex needs NOT.
	not := strings.ReplaceAll(sign, "-", "NOT ")
	own, ok := synonyms[name]
	if ok {
		isDrive := name == "c" && strings.ContainsAny(value[:1], `\/`)
		if isDrive || own == "lang" && !isLanguage {
			return "", ""
		}
		return "Use " + own + ":.", strings.TrimPrefix(sign+own, "--") + ":" + value
	}
	if advice, with := translateDate(name, value, sign); with != "" {
		return advice, with
	}
	switch name {
	case "extension", "ext":
		extensions := strings.TrimLeft(value, "*.")
		if strings.Contains(extensions, ",") {
			extensions = "{" + strings.Trim(extensions, "{}") + "}"
		}
		return "Use path: with a glob.", sign + "path:*." + extensions
	case "type", "t":
		if isLanguage && whyLeaveOut(name, lower) == "" && lower != "text" {
			return "Use lang:.", sign + "lang:" + value
		}
	case "regex", "regexp", "re":
		return "A regex goes between slashes.", withPrefix(not, asRegex(strings.Trim(value, `"/`)))
	case "word":
		return `A regex with \b finds a whole word.`, withPrefix(not, wholeWord(strings.Trim(value, `"`)))
	case "fork", "archived", "vendored", "generated":
		// Other tools leave these out unless told "yes". There, only "only" keeps just them.
		if lower == "only" || name != "fork" && lower == "true" {
			return "Use is:" + name + ".", "is:" + name
		}
		if lower == "no" || lower == "false" {
			return "Use -is:" + name + ".", "-is:" + name
		}
	}
	return "", ""
}

func withPrefix(prefix, term string) string {
	if term == "" {
		return ""
	}
	return prefix + term
}

func wholeWord(word string) string { return asRegex(`\b` + regexp.QuoteMeta(word) + `\b`) }

// whyLeaveOut says why another tool's qualifier must go, or returns "" if it is none.
func whyLeaveOut(name, value string) string {
	for _, group := range unsupported {
		if slices.Contains(strings.Fields(group.names), name) {
			return group.reason
		}
	}
	// The names below are so common in code that the value must tell.
	among := func(words ...string) bool {
		return !slices.ContainsFunc(strings.Split(value, ","), func(part string) bool { return !slices.Contains(words, part) })
	}
	switch {
	case name == "in" && among("file", "path", "name", "content", "readme", "description"):
		return "A term is looked for in both the content and the path. content: and path: choose one."
	case name == "type" && among("file", "code", "path", "filename", "filematch", "repo", "commit"):
		return "Spur searches the content and the paths of files, or with type:diff the lines that commits changed."
	case (name == "fork" || name == "archived") && among("yes", "true"):
		return "Forks and archived repositories are searched anyway."
	}
	return ""
}
