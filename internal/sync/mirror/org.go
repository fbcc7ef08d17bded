package mirror

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/forge"
	"github.com/spur-search/spur/internal/sync/gitpush"
)

// listing is what an organisation's host has said about a target. Such a
// target is known by the host's id, and not by its path.
type listing struct {
	forge.Repo
	org *forge.Org
	// name is the one that its path gives it.
	name string
	// began is when the listing did.
	began time.Time
}

func (l *listing) id() string { return strconv.FormatInt(l.ID, 10) }

// created is when the host made a target that it has listed, or 0.
func (t target) created() int64 {
	if t.listed == nil {
		return 0
	}
	return t.listed.Created
}

// onHost is what an organisation's listing says of the target, whichever source it comes from. It may be nil.
func (t target) onHost() *listing { return cmp.Or(t.listed, t.alsoListed) }

// listedOrigin is the origin of a target that its host has listed.
func (t target) listedOrigin() api.Origin {
	return api.Origin{Place: t.remote.key(), HostID: t.onHost().id(), Created: t.onHost().Created}
}

// covers reports whether the source is an organisation under whose path a place lies.
func (s *source) covers(place string) bool {
	if s.org == nil {
		return false
	}
	folder, _ := path.Split(s.anyRemote().key())
	return folder != "" && strings.HasPrefix(strings.ToLower(place), strings.ToLower(folder))
}

// leavesOut reports a place whose organisation the last listing of a whole host couldn't read.
func (s *source) leavesOut(place string) bool {
	return slices.ContainsFunc(s.unlisted.Owners(), func(owner string) bool {
		folder, _ := path.Split(placeOf(s.org.PageURL(owner + "/any")))
		return len(place) > len(folder) && strings.EqualFold(place[:len(folder)], folder)
	})
}

// anyRemote is one that an organisation could have. Its own URL may have no path, and so be none.
func (s *source) anyRemote() remote {
	r, _ := parseRemote(s.org.PageURL(s.org.Folder() + "any")) // An odd name gives one that matches nothing.
	return r
}

// placeOf returns the place of the repository whose page is at a URL, or "".
func placeOf(pageURL string) string {
	r, err := parseRemote(pageURL + ".git")
	if err != nil {
		return ""
	}
	return r.key()
}

func newOrgSource(ctx context.Context, org *forge.Org, config Config) *source {
	s := &source{label: org.String(), org: org}
	s.list = func() ([]target, error) { return readOrg(ctx, org) }
	s.locate(config)
	return s
}

func readOrg(ctx context.Context, org *forge.Org) ([]target, error) {
	began := time.Now()
	repos, listErr := org.List(ctx) // It may have some in spite of an error.
	targets := make([]target, 0, len(repos))
	for _, repo := range repos {
		r, err := parseRemote(org.PageURL(repo.Path) + ".git")
		if err != nil {
			return nil, fmt.Errorf("%s lists %q, which can't be part of a git URL", org, repo.Path)
		}
		name := gitpush.Name(strings.Split(repo.Path, "/")...)
		targets = append(targets, target{name: name, remote: r, listed: &listing{Repo: repo, org: org, name: name, began: began}})
	}
	return targets, listErr
}

// skipped returns the targets that only the first of two listings has.
func skipped(first, second []target) []target {
	inSecond := map[string]bool{}
	for _, t := range second {
		inSecond[t.id()] = true
	}
	return slices.DeleteFunc(slices.Clone(first), func(t target) bool { return inSecond[t.id()] })
}

var linkForms = map[forge.Kind]string{forge.GitHub: gitpush.GitHubLink, forge.GitLab: gitpush.GitLabLink, forge.Gitea: gitpush.GiteaLink}

// webURL returns the links to the target's files. They are known for one that its host has listed, and guessed for any other.
func (t target) webURL() api.WebURL {
	if t.listed == nil {
		return gitpush.WebURLOf(t.remote.url)
	}
	return api.WebURL(t.listed.org.PageURL(t.listed.Path) + linkForms[t.listed.org.Kind])
}
