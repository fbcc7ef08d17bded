package advice

import (
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/spur-search/spur/internal/search/linguist"
	"github.com/spur-search/spur/internal/search/query"
)

var (
	// oddTests are tests that is:test doesn't know. Its rule decides the order of results, so it can change only with a format.
	oddTests = regexp.MustCompile(`(^|/)(t|testdir|regress)/|\.t$`)
	// programPrefix is the name with which a program, or a library's class of errors, begins a message.
	programPrefix = regexp.MustCompile(`^([a-z][a-z_-]+)\d*(?:: |\.[\w.]*Error: | (?:error|warn) )`)
	severities    = []string{"error", "fatal", "panic", "warning"}
)

// programOf returns the name of the program that has printed a message, or "" if it doesn't say.
func programOf(pasted string) string {
	match := programPrefix.FindStringSubmatch(pasted)
	if match == nil || slices.Contains(severities, match[1]) {
		return ""
	}
	return match[1]
}

// sourceScope is where a message's source is looked for. It narrows as searches show what else has the message's words.
type sourceScope struct {
	program string
	// own selects the program's repository or file, once that has been found beside others.
	own         string
	hasOddTests bool
}

// String returns the terms that follow a text in a query.
func (s *sourceScope) String() string {
	if s.hasOddTests {
		return s.own + " -path:/" + slashEscaper.Replace(oddTests.String()) + "/"
	}
	return s.own
}

// narrow takes a search's files, and returns those that may be the source.
func (s *sourceScope) narrow(files []File) []File {
	isOddTest := func(f File) bool { return oddTests.MatchString(f.Path) }
	s.hasOddTests = s.hasOddTests || slices.ContainsFunc(files, isOddTest)
	files = slices.DeleteFunc(files, func(f File) bool { return !linguist.IsCode(f.Language) || isOddTest(f) })
	first := slices.IndexFunc(files, func(f File) bool { return s.ownTerms(f) != "" })
	if first < 0 {
		return files
	}
	terms, before := s.ownTerms(files[first]), len(files)
	files = slices.DeleteFunc(files, func(f File) bool { return s.ownTerms(f) != terms })
	if len(files) < before {
		s.own = terms
	}
	return files
}

// ownTerms returns the terms that select a file's repository, or the file, if the program is named after that. Otherwise it returns "".
func (s *sourceScope) ownTerms(f File) string {
	stem, _, _ := strings.Cut(path.Base(f.Path), ".")
	switch {
	case s.program == "":
		return ""
	case strings.EqualFold(path.Base(f.Repo), s.program):
		return " repo:" + f.Repo
	case stem == s.program:
		return " repo:" + f.Repo + " path:" + query.Quote(f.Path)
	}
	return ""
}
