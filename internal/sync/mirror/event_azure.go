package mirror

import (
	"cmp"
	"net/url"
	"path"
	"strings"

	"github.com/spur-search/spur/internal/sync/gitpush"
)

// azureResource is what one of Azure DevOps's service hooks is about.
type azureResource struct {
	Repository struct {
		ID, RemoteURL string
		Project       azureProject
	}
	OldName string
	// A deletion has these in place of Repository.
	RepositoryID, RepositoryName string
	Project                      azureProject
}

type azureProject struct{ Name, URL, Visibility string }

func (r azureResource) event(kind string) event {
	address := r.Repository.RemoteURL
	if organisation, _, found := strings.Cut(r.Project.URL, "/_apis/"); found && address == "" {
		address = organisation + "/" + url.PathEscape(r.Project.Name) + "/_git/" + url.PathEscape(r.RepositoryName)
	}
	at, err := parseRemote(address)
	if err != nil {
		return event{}
	}
	e := event{path: at.path, id: cmp.Or(r.Repository.ID, r.RepositoryID), created: kind == "git.repo.created", deleted: kind == "git.repo.deleted"}
	e.noteSite(address)
	if r.OldName != "" {
		e.from = path.Join(path.Dir(e.path), r.OldName)
	}
	// Many events give the visibility as "unchanged".
	switch r.Repository.Project.Visibility {
	case "public":
		e.private = new(false)
	case "private", "organization":
		e.private = new(true)
	}
	return e
}

// pathInEvents is the target's path as its host's events give it. That differs from its URL's only for Azure DevOps over ssh.
func (t target) pathInEvents() string {
	if address := gitpush.HTTPSOfAzure(t.remote.url); address != t.remote.url {
		if web, err := parseRemote(address); err == nil {
			return web.path
		}
	}
	return t.hostPath()
}
