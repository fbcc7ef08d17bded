package gitpush

import (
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
	// Azure DevOps marks nothing without columns.
	azureLink = "?path=/{path}&version=GC{commit}&_a=contents&line={line}&lineEnd={line}&lineStartColumn=1&lineEndColumn=1000"
)

const (
	// gitilesPlugin is where a Gerrit shows files.
	gitilesPlugin = "/plugins/gitiles/"
	gerritSSHPort = "29418"
)

var (
	// scpRemote is git's short form for ssh, with the user that code hosts have.
	scpRemote = regexp.MustCompile(`^git@([\w.-]+):([^/~].*)$`)
	// bitbucketServerPath is how Bitbucket Data Center serves a project's repository over HTTP.
	bitbucketServerPath = regexp.MustCompile(`^(.*)/scm/([^/~]+)/([^/]+)$`)
	bitbucketServerSite = regexp.MustCompile(`/projects/([^/]+)/repos/([^/]+)$`)
	// A user's own repositories have other addresses there.
	bitbucketUserPath = regexp.MustCompile(`^(.*)/scm/~([^/]+)/([^/]+)$`)
	bitbucketUserSite = regexp.MustCompile(`/users/([^/]+)/repos/([^/]+)$`)
	// azureSSH is Azure DevOps over ssh, in both of git's forms, with the organisation and project, and the repository.
	azureSSH = regexp.MustCompile(`^(?:ssh://)?[\w.-]+@(?:ssh\.dev\.azure|vs-ssh\.visualstudio)\.com(?::|(?::22)?/)v3/([^/]+/[^/]+)/([^/]+)$`)
	// gerritPath has the usual roots of a Gerrit, the a/ that asks for a login, and the project.
	gerritPath = regexp.MustCompile(`^(/r|/gerrit)?(?:/a)?/(.+)$`)
	// gerritLogin is a path that tells a Gerrit under any name: a root of that name, or an a/ before a nested project.
	gerritLogin = regexp.MustCompile(`^/(gerrit/a/|(r/)?a/[^/]+/)`)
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
	case strings.HasPrefix(name, "git-codecommit."):
		return "" // Its pages can't be told from the URL.
	case strings.Contains(site.Path, "/_git/"):
		address += azureLink
	case strings.HasSuffix(name, ".googlesource.com"):
		address = strings.Replace(address, name+"/a/", name+"/", 1) + gitilesLink
	case isGerrit(site):
		site.Path = gerritPath.ReplaceAllString(site.Path, "$1"+gitilesPlugin+"$2")
		address = site.String() + gitilesLink
	case name == "bitbucket.org":
		address += bitbucketLink
	case bitbucketServerPath.MatchString(site.Path):
		site.Path = bitbucketServerPath.ReplaceAllString(site.Path, "$1/projects/$2/repos/$3")
		address = site.String() + bitbucketServerLink
	case bitbucketUserPath.MatchString(site.Path):
		site.Path = bitbucketUserPath.ReplaceAllString(site.Path, "$1/users/$2/repos/$3")
		address = site.String() + bitbucketServerLink
	case strings.Contains(site.Path, "~"), strings.Count(site.Path, "/") < 2:
		return "" // It is in someone's home folder, or has no owner.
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

func isGerrit(site *url.URL) bool {
	name := site.Hostname()
	return strings.Contains(name, "gerrit") || (gerritLogin.MatchString(site.Path) && !strings.Contains(name, "gitlab"))
}

// HTTPSOfAzure returns the https URL of an ssh remote at Azure DevOps, whose path differs. It returns any other remote as it is.
func HTTPSOfAzure(remote string) string {
	return azureSSH.ReplaceAllString(remote, "https://dev.azure.com/$1/_git/$2")
}

// siteOf returns the address of a remote's web page, or nil if the remote looks like no code host's.
func siteOf(remote string) *url.URL {
	u, err := url.Parse(scpRemote.ReplaceAllString(HTTPSOfAzure(remote), "ssh://git@$1/$2"))
	if err != nil {
		return nil
	}
	path := strings.TrimSuffix(strings.TrimRight(u.Path, "/"), ".git")
	// An @ in the path is what remains of a login that wasn't escaped.
	if path == "" || strings.Contains(path, "@") || u.RawQuery != "" || u.Fragment != "" {
		return nil
	}
	switch {
	case u.Scheme == "http", u.Scheme == "https":
		return &url.URL{Scheme: u.Scheme, Host: strings.ToLower(u.Host), Path: path}
	case u.Scheme == "ssh" && u.Port() == gerritSSHPort && strings.Contains(u.Hostname(), "."):
		return &url.URL{Scheme: "https", Host: strings.ToLower(u.Hostname()), Path: "/a" + path}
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
	for _, form := range []string{GitLabLink, GitHubLink, GiteaLink, bitbucketLink, bitbucketServerLink, gitilesLink, azureLink} {
		address, found := strings.CutSuffix(string(links), form)
		if !found {
			continue
		}
		switch form {
		case bitbucketServerLink:
			address = bitbucketServerSite.ReplaceAllString(address, "/scm/$1/$2")
			address = bitbucketUserSite.ReplaceAllString(address, "/scm/~$1/$2")
		case gitilesLink:
			address = strings.Replace(address, gitilesPlugin, "/a/", 1)
		}
		return WebURLOf(address) == links
	}
	return false
}
