package gitpush

import (
	"context"
	"strings"

	"github.com/spur-search/spur/api"
)

// webURL returns the source's own links, or else those of its remote named origin.
func (s *Source) webURL(ctx context.Context) api.WebURL {
	tree, isGit := s.tree.(gitTree)
	if s.WebURL != "" || !isGit {
		return s.WebURL
	}
	remote, _ := tree.repo.Run(ctx, "remote", "get-url", "origin") // It fails if there is none.
	return WebURLOf(strings.TrimSpace(remote))
}

// recordWebURL makes a repository's links follow its source, and that source's origin.
// Links that an admin has set stay while the source does.
func (p *pusher) recordWebURL(ctx context.Context) error {
	var had api.WebURL
	if p.before != nil {
		had = p.before.WebURL
	}
	links := had
	if had == "" || p.before.Source != "" && (IsGuess(had) || p.before.Origin.Place != p.source.Origin.Place) {
		links = p.source.webURL(ctx)
	}
	// The server drops the links when a push takes the repository over, even if only the source's details have changed.
	if had != "" && p.source.TakeOver {
		repo, err := Lookup(ctx, p.client, p.source.Name)
		if repo == nil {
			return err
		}
		had = repo.WebURL
	}
	if links == had {
		return nil
	}
	if IsShared(p.before) {
		// A fork at the indexed commit has succeeded with nothing to push. Readers mustn't be sent to it.
		if note, err := p.source.remoteNote(ctx); err != nil || note != p.remoteNote {
			return err
		}
	}
	err := p.client.PatchRepo(ctx, p.source.Name, api.RepoPatch{WebURL: &links})
	if api.HasCode(err, api.CodeForbidden) {
		return nil // The token can only push, so links are left to the admin.
	}
	return markUnanswered(err)
}
