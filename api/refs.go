package api

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// A ref is a branch or a tag, written in full, with one of these prefixes.
const (
	BranchPrefix = "refs/heads/"
	TagPrefix    = "refs/tags/"
)

const (
	// MaxRefBytes bounds a ref with its prefix.
	MaxRefBytes = 255
	// MaxRefs bounds the refs of one repository, since one write changes the access of them all.
	MaxRefs = 256
	// MaxRefsInScope bounds the readable refs that a query's ref: terms select.
	MaxRefsInScope = 10_000
)

// refSeparator is in no repository's name, and git allows it in no ref.
const refSeparator = ":"

// LongName returns the name under which a ref is indexed, such as acme/api:refs/tags/v1.
// A ref of "" is the default branch, which has the repository's plain name.
func LongName(repo, ref string) string {
	if ref == "" {
		return repo
	}
	return repo + refSeparator + ref
}

// SplitLongName undoes LongName. It checks neither part.
func SplitLongName(name string) (repo, ref string) {
	repo, ref, _ = strings.Cut(name, refSeparator)
	if ref == "" {
		return name, ""
	}
	return repo, ref
}

// ShortRef returns a ref without its prefix.
func ShortRef(ref string) string {
	if branch, ok := strings.CutPrefix(ref, BranchPrefix); ok {
		return branch
	}
	return strings.TrimPrefix(ref, TagPrefix)
}

// CheckRef returns an *Error unless ref is a branch or a tag in full, in UTF-8, with a name that git allows.
func CheckRef(ref string) error {
	if !strings.HasPrefix(ref, BranchPrefix) && !strings.HasPrefix(ref, TagPrefix) {
		return Errorf(CodeInvalidRequest, "Write a branch as owner/name:refs/heads/NAME, and a tag as owner/name:refs/tags/NAME.",
			"%.80q is neither a branch nor a tag", ref)
	}
	if len(ref) > MaxRefBytes || !utf8.ValidString(ref) || !followsGitRules(ref) {
		return Errorf(CodeInvalidRequest, "Use a name in UTF-8 that 'git check-ref-format' accepts.",
			"%.80q is not the name of a ref of at most %d bytes", ref, MaxRefBytes)
	}
	return nil
}

func followsGitRules(ref string) bool {
	if strings.ContainsFunc(ref, unicode.IsControl) || strings.ContainsAny(ref, ` ~^:?*[\`) {
		return false
	}
	if strings.Contains(ref, "..") || strings.Contains(ref, "@{") || strings.HasSuffix(ref, ".") {
		return false
	}
	return !slices.ContainsFunc(strings.Split(ref, "/"), func(part string) bool {
		return part == "" || strings.HasPrefix(part, ".") || strings.HasSuffix(part, ".lock")
	})
}

// RefList is the answer of GET /api/v1/refs?repo=[&snapshot=].
type RefList struct {
	// Branch is the name that came with the default branch's indexed commit, such as "main", or "" if none did.
	// Until a commit is indexed, it is that of the acknowledged one.
	Branch string `json:"branch"`
	// Refs are in the order of Ref.Ref, so branches come before tags.
	Refs []Ref `json:"refs"`
}

// Ref is an indexed branch or tag. Its commits, lag, damage and need of dates are as in Repo.
type Ref struct {
	// Name is the long name, and Ref its last part, such as "refs/tags/v1".
	Name               string  `json:"name"`
	Ref                string  `json:"ref"`
	AcknowledgedCommit string  `json:"acknowledged_commit"`
	IndexedCommit      string  `json:"indexed_commit"`
	LagSeconds         float64 `json:"lag_seconds"`
	Damaged            bool    `json:"damaged,omitzero"`
	NeedsDates         bool    `json:"needs_dates,omitzero"`
	Standing
}
