package gitpush

import (
	"context"
	"net/url"
	"regexp"
	"strings"

	"github.com/spur-search/spur/api"
)

// The forms of a link to a line, after a repository's address. The parameters show Markdown as source, where lines have numbers.
const (
	GitHubLink          = "/blob/{commit}/{path}?plain=1#L{line}"
	GitLabLink          = "/-/blob/{commit}/{path}?plain=1#L{line}"
	GiteaLink           = "/src/commit/{commit}/{path}?display=source#L{line}"
	bitbucketLink       = "/src/{commit}/{path}#lines-{line}"
	bitbucketServerLink = "/browse/{path}?at={commit}#{line}"
	gitilesLink         = "/+/{commit}/{path}#{line}"
)

var (
	// scpRemote is git's short form for ssh, with the user that code hosts have.
	scpRemote = regexp.MustCompile(`^git@([\w.-]+):([^/~].*)$`)
	// bitbucketServerPath is how Bitbucket Data Center serves a project's repository over HTTP.
	bitbucketServerPath = regexp.MustCompile(`^(.*)/scm/([^/~]+)/([^/]+)$`)
	bitbucketServerSite = regexp.MustCompile(`/projects/([^/]+)/repos/([^/]+)$`)
)

// WebURLOf guesses the links to a repository's files from its git URL, or returns "".
// It keeps no login. A host whose name doesn't tell its kind gets GitHub's form.
func WebURLOf(remote string) api.WebURL {
	site := siteOf(remote)
	if site == nil {
		return ""
	}
	address, name := site.String(), site.Hostname()
	switch {
	case strings.Contains(site.Path, "/_git/"), strings.HasSuffix(name, "dev.azure.com"), strings.HasPrefix(name, "git-codecommit."), strings.Contains(name, "gerrit"):
		return "" // Their pages can't be told from the URL, or name lines in another way.
	case strings.HasSuffix(name, ".googlesource.com"):
		address += gitilesLink
	case name == "bitbucket.org":
		address += bitbucketLink
	case bitbucketServerPath.MatchString(site.Path):
		site.Path = bitbucketServerPath.ReplaceAllString(site.Path, "$1/projects/$2/repos/$3")
		address = site.String() + bitbucketServerLink
	case strings.Contains(name, "gitlab"):
		address += GitLabLink
	case strings.Contains(name, "gitea"), strings.Contains(name, "forgejo"), name == "codeberg.org":
		address += GiteaLink
	default:
		address += GitHubLink
	}
	if api.WebURL(address).Check() != nil {
		return ""
	}
	return api.WebURL(address)
}

// siteOf returns the address of a remote's web page, or nil if the remote looks like no code host's.
func siteOf(remote string) *url.URL {
	u, err := url.Parse(scpRemote.ReplaceAllString(remote, "ssh://git@$1/$2"))
	if err != nil {
		return nil
	}
	path := strings.TrimSuffix(strings.TrimRight(u.Path, "/"), ".git")
	// An @ in the path is what remains of a login that wasn't escaped.
	if strings.Count(path, "/") < 2 || strings.ContainsAny(path, "@~") || u.RawQuery != "" || u.Fragment != "" {
		return nil
	}
	switch {
	case u.Scheme == "http", u.Scheme == "https":
		return &url.URL{Scheme: u.Scheme, Host: strings.ToLower(u.Host), Path: path}
	case u.Scheme == "ssh" && u.User.Username() == "git":
		return siteOfSSH(strings.ToLower(u.Hostname()), path)
	}
	return nil // It is a folder, or someone's own account.
}

// publicHosts maps the names at which the public code hosts take ssh to those of their sites.
var publicHosts = map[string]string{
	"github.com": "github.com", "ssh.github.com": "github.com",
	"gitlab.com": "gitlab.com", "altssh.gitlab.com": "gitlab.com",
	"bitbucket.org": "bitbucket.org", "altssh.bitbucket.org": "bitbucket.org",
	"codeberg.org": "codeberg.org",
}

var (
	// ownHost is a company's own installation, named after its kind, as gitlab.example.com is.
	ownHost = regexp.MustCompile(`^(github|gitlab|gitea|forgejo|bitbucket)(\.[a-z0-9-]+)+\.[a-z]+$`)
	// publicAlias is a name for a second account in ~/.ssh/config, such as github.com.work.
	publicAlias = regexp.MustCompile(`^\w+\.(com|org)[.-]`)
)

// siteOfSSH returns nil unless the host's name tells both its site and its kind. Any other name may be an alias that only ssh knows.
func siteOfSSH(host, path string) *url.URL {
	site, public := publicHosts[host]
	if !public {
		site = host
	}
	switch {
	case !public && (!ownHost.MatchString(host) || publicAlias.MatchString(host)):
		return nil
	case strings.Count(path, "/") > 2 && !strings.HasPrefix(site, "gitlab."):
		return nil // Only GitLab nests its owners, so this is a path on the server's disk.
	case !public && strings.HasPrefix(host, "bitbucket."):
		path = "/scm" + path // Data Center leaves that out over ssh.
	}
	return &url.URL{Scheme: "https", Host: site, Path: path}
}

// IsGuess reports whether links are exactly what WebURLOf makes of their own address.
func IsGuess(links api.WebURL) bool {
	for _, form := range []string{GitLabLink, GitHubLink, GiteaLink, bitbucketLink, bitbucketServerLink, gitilesLink} {
		address, found := strings.CutSuffix(string(links), form)
		if !found {
			continue
		}
		if form == bitbucketServerLink {
			address = bitbucketServerSite.ReplaceAllString(address, "/scm/$1/$2")
		}
		return WebURLOf(address) == links
	}
	return false
}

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
