package ingest

import (
	"slices"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/catalog/state/repos"
	"github.com/spur-search/spur/internal/wire"
)

// Sender is whose push it is. Their right is checked when the push begins, and again when it lands.
type Sender struct {
	Owners Owners
	// TokenHash is set for a token that can only push, which the catalog checks.
	TokenHash []byte
	// Pass is the pass of copying permissions that the push belongs to, or 0.
	Pass uint64
	// Confirm, if set, fails once a right has ended that the catalog doesn't know of.
	Confirm func() error
	// Settings checks those of a header, and returns them as the catalog takes them. It must be set if a header may have any.
	Settings func(*api.PushHeader) (*wire.SetRepo, error)
	// OnHeader, if set, is told the push's header before that is judged.
	OnHeader func(*api.PushHeader)
	// OnLanded, if set, is called once the push has landed. The wait for it may still fail.
	OnLanded func()
	// refills marks the gateway's own push of a damaged repository.
	refills bool
}

// Owners are those that a token can push to, in lower case. Nil is the admin's, who can push anywhere.
//
// Such a token can't use stored content, even at the path that holds it, or ask whether it exists. Otherwise it could confirm
// a guess at a private file, or copy one into a repository that it can read by giving only its id.
type Owners []string

// Check refuses a repository of another owner.
func (o Owners) Check(repo string) error {
	owner := repos.OwnerOf(repo)
	if o == nil || slices.Contains(o, owner) {
		return nil
	}
	return api.Errorf(api.CodeForbidden, "Check the repository's name, or ask the admin for a token for its owner.",
		"this token can't push to the repositories of %s", owner)
}
