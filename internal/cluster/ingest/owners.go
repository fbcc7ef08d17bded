package ingest

import (
	"slices"
	"strings"

	"github.com/spur-search/spur/api"
)

// Owners are those that a token can push to, in lower case. Nil is the admin's, who can push anywhere.
//
// Such a token can't use content that others pushed, or ask whether it exists. Otherwise it could confirm
// a guess at a private file, or copy one into a repository that it can read by giving only its id.
type Owners []string

// Check refuses a repository of another owner.
func (o Owners) Check(repo string) error {
	owner, _, _ := strings.Cut(strings.ToLower(repo), "/")
	if o == nil || slices.Contains(o, owner) {
		return nil
	}
	return api.Errorf(api.CodeForbidden, "Check the repository's name, or ask the admin for a token for its owner.",
		"this token can't push to the repositories of %s", owner)
}
