package limits

import (
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/spur-search/spur/api"
)

// repoName is ASCII, so that no two names look alike and case has one meaning.
var repoName = regexp.MustCompile(`^[\w.+@~-]+(/[\w.+@~-]+)+$`)

// CheckRepoName returns an *api.Error unless name is an owner and one or more further parts.
func CheckRepoName(name string) error {
	if len(name) > RepoNameBytes || !repoName.MatchString(name) || slices.ContainsFunc(strings.Split(name, "/"), isDots) {
		return api.Errorf(api.CodeInvalidRequest, "Write it as owner/name or owner/group/name, with ASCII letters, digits and . _ - + @ ~ only.",
			"%.80q is not a repository name of at most %d bytes", name, RepoNameBytes)
	}
	return nil
}

// CheckSource returns an *api.Error unless source can say where a repository comes from. It may be empty.
func CheckSource(source string) error {
	if len(source) > SourceBytes || !utf8.ValidString(source) || strings.ContainsFunc(source, unicode.IsControl) {
		return api.Errorf(api.CodeInvalidRequest, "Use text that has no control characters.",
			"the source is %.80q, but must be text of at most %d bytes", source, SourceBytes)
	}
	return nil
}

// StaysInURL reports whether clients and servers leave a name as it is when they tidy a URL that ends with it.
func StaysInURL(name string) bool {
	return !slices.ContainsFunc(strings.Split(strings.TrimSuffix(name, "/"), "/"), func(part string) bool { return part == "" || isDots(part) })
}

// isDots reports a segment that a URL can't carry.
func isDots(segment string) bool { return segment == "." || segment == ".." }

// CheckName returns an *api.Error unless name can stand for a user, a team or a commit. what says which.
func CheckName(what, name string) error {
	if name == "" || len(name) > NameBytes || !utf8.ValidString(name) || strings.ContainsFunc(name, unicode.IsControl) {
		return api.Errorf(api.CodeInvalidRequest, "Use text that isn't empty and has no control characters.",
			"%s is %.80q, but must be text of 1 to %d bytes", what, name, NameBytes)
	}
	return nil
}
