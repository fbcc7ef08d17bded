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

var topic = regexp.MustCompile(`^[a-z0-9-]+$`)

// CheckTopic returns an *api.Error unless name can be a repository's topic.
func CheckTopic(name string) error {
	if len(name) > api.MaxTopicBytes || !topic.MatchString(name) {
		return api.Errorf(api.CodeInvalidRequest, "Use only small ASCII letters, digits and hyphens.", "%.80q is not a topic of at most %d bytes", name, api.MaxTopicBytes)
	}
	return nil
}

// CheckRepoOrRef returns an *api.Error unless name is a repository's, or the long name of a branch or tag.
func CheckRepoOrRef(name string) error {
	repo, ref := api.SplitLongName(name)
	if err := CheckRepoName(repo); err != nil || ref == "" {
		return err
	}
	return api.CheckRef(ref)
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

// originFieldBytes holds a SHA-256 commit id.
const originFieldBytes = 64

// CheckOrigin returns an *api.Error unless a write may give this origin, which may be nil, beside this source.
func CheckOrigin(source string, origin *api.Origin) error {
	if origin == nil {
		return CheckSource(source)
	}
	if source != "" && source != origin.Place {
		return api.Errorf(api.CodeInvalidRequest, "Give only one of them.", "the source is %.80q, but the origin's place is %.80q", source, origin.Place)
	}
	if origin.Place == "" && *origin != (api.Origin{}) {
		return api.Errorf(api.CodeInvalidRequest, "Give its place, or an empty origin to remove it.", "the origin has no place")
	}
	for _, field := range []string{origin.HostID, origin.Sync, origin.Runner, origin.Held, origin.Branch, origin.Remote, origin.Doubted} {
		if len(field) > originFieldBytes || strings.Trim(field, "0123456789abcdef") != "" {
			return api.Errorf(api.CodeInvalidRequest, "Put any other text in its place.",
				"the origin holds %.80q, but its ids and hashes must be at most %d hexadecimal digits", field, originFieldBytes)
		}
	}
	return CheckSource(origin.Place)
}
