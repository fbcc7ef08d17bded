package mirror

import (
	"errors"
	"net"
	"net/url"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/spur-search/spur/internal/base/secret"
	"github.com/spur-search/spur/internal/sync/gitpush"
)

// remote is a git URL, with its credentials kept apart so that they reach no log, error, file or argument list.
type remote struct {
	url string
	// scheme is empty for a bare path.
	scheme string
	// host has no port, and path no ".git" or outer slashes. Both are as webhooks name a repository.
	host, path string
	// port is empty if it is the protocol's usual one.
	port string
	// account is the ssh account, if the path starts in its home folder. Hosts that share one among all users call it git.
	account string
	// folder is where it is, if that is on this machine.
	folder string
	login  *url.Userinfo
}

// scpLike is git's short form for ssh, [user@]host:path.
var scpLike = regexp.MustCompile(`^(?:([\w.-]+)@)?(\w[\w.-]*):([^:@\s]+)$`)

// errNotURL doesn't repeat the text, which may hold a password.
var errNotURL = errors.New("expected a git URL, such as https://host/owner/name.git, git@host:owner/name.git or /srv/git/name.git; " + secret.EscapeHint)

func parseRemote(text string) (remote, error) {
	r := remote{url: text}
	if short := scpLike.FindStringSubmatch(text); short != nil && !strings.Contains(text, "://") {
		r.scheme, r.host, r.path = "ssh", short[2], short[3]
		r.account = homeAccount(short[1], r.path)
	} else if strings.HasPrefix(text, "/") {
		r.path = text
	} else if err := r.parseURL(text); err != nil {
		return remote{}, err
	}
	r.host = strings.ToLower(r.host)
	if r.host == "" {
		r.folder = path.Clean(r.path)
	}
	r.path = trimPath(r.path)
	if r.path == "" || strings.ContainsAny(r.path, `,;"`) { // The second is a spreadsheet's row.
		return remote{}, errNotURL
	}
	return r, nil
}

// homeAccount returns the ssh account if a path means another folder to each. "~ann/" and "/" mean the same to all.
func homeAccount(account, path string) string {
	inHome := strings.HasPrefix(path, "~/") || (!strings.HasPrefix(path, "/") && !strings.HasPrefix(path, "~"))
	if !inHome || account == "git" {
		return ""
	}
	return account
}

func trimPath(path string) string {
	return strings.Trim(strings.TrimSuffix(strings.TrimRight(path, "/"), ".git"), "/")
}

var usualPorts = map[string]string{"http": "80", "https": "443", "ssh": "22", "git": "9418"}

func (r *remote) parseURL(text string) error {
	u, err := url.Parse(text)
	if err != nil || u.RawQuery != "" || u.Fragment != "" || strings.Contains(u.Path, "@") || (u.Host == "") != (u.Scheme == "file") {
		return errNotURL
	}
	password, hasPassword := u.User.Password()
	switch u.Scheme {
	case "http", "https":
		if strings.ContainsAny(u.User.Username()+password, "\r\n\x00") {
			return errNotURL
		}
		r.login, u.User = u.User, nil
	case "ssh", "git", "file":
		if hasPassword {
			return errors.New("only an http or https URL can hold a password")
		}
	default:
		return errNotURL
	}
	r.url, r.scheme, r.host, r.path = u.String(), u.Scheme, u.Hostname(), u.Path
	if r.isSSH() && strings.HasPrefix(u.Path, "/~") {
		r.account = homeAccount(u.User.Username(), u.Path[1:])
	}
	if u.Port() != usualPorts[u.Scheme] {
		r.port = u.Port()
	}
	return nil
}

func (r remote) isSSH() bool { return r.scheme == "ssh" }

func (r remote) isHTTP() bool { return r.scheme == "http" || r.scheme == "https" }

// address is the host, with its port if that is unusual. It is empty for a folder on this machine.
func (r remote) address() string {
	if r.port == "" {
		return r.host
	}
	return net.JoinHostPort(r.host, r.port)
}

// service tells a host's ssh from its web server, since either may hang alone.
func (r remote) service() string { return r.scheme + " " + r.address() }

// key is the same for a repository by any protocol and login, unless it lies in an account's home folder.
func (r remote) key() string {
	host := r.address()
	if r.account != "" {
		host = url.PathEscape(r.account) + "@" + host
	}
	return gitpush.RemotePlace(host, r.path)
}

// NameOf returns the name that a mirror gives the repository at a git URL, or "" if the text is none.
func NameOf(gitURL string) string {
	r, err := parseRemote(gitURL)
	if err != nil {
		return ""
	}
	return r.name()
}

// name is the whole path on its host. A folder on this machine has no such root, and takes its short name.
func (r remote) name() string {
	parts := strings.FieldsFunc(r.path, func(c rune) bool { return c == '/' })
	parts = r.withoutRouting(parts)
	switch {
	case r.host == "" || len(parts) == 0:
		return r.shortName()
	case len(parts) == 1:
		return gitpush.Name(r.host, parts[0])
	}
	return gitpush.Name(parts...)
}

// withoutRouting drops the parts of a path that some hosts put in a git URL, but not in the repository's name.
func (r remote) withoutRouting(parts []string) []string {
	n, isWeb := len(parts), r.isHTTP()
	switch {
	case n > 1 && parts[n-2] == "_git": // Azure DevOps: ORG/PROJECT/_git/NAME.
		return slices.Delete(parts, n-2, n-1)
	case n > 2 && parts[n-3] == "scm" && isWeb && !strings.Contains(r.host, "gitlab"): // Bitbucket Data Center: [CONTEXT/]scm/PROJECT/NAME.
		return parts[n-2:]
	case n > 2 && strings.HasPrefix(r.host, "git-codecommit."): // v1/repos/NAME.
		return parts[2:]
	case parts[0] == "v3" && (r.host == "ssh.dev.azure.com" || r.host == "vs-ssh.visualstudio.com"),
		parts[0] == "a" && isWeb && (strings.HasSuffix(r.host, ".googlesource.com") || strings.Contains(r.host, "gerrit")):
		return parts[1:]
	}
	return parts
}

// shortName is the last two parts of the path, or the host and its only part.
func (r remote) shortName() string {
	folder, base := path.Split(r.path)
	if folder == "" {
		return gitpush.Name(r.host, base)
	}
	return gitpush.Name(path.Base(folder), base)
}

// credentials returns the settings and environment by which git learns the
// login, for this remote's host alone and without storing it.
func (r remote) credentials() (config, env []string) {
	if r.login == nil {
		return nil, nil
	}
	u, _ := url.Parse(r.url) // It has been parsed before.
	password, hasPassword := r.login.Password()
	helper := givenLogin
	if !hasPassword {
		helper = usersLogin
	}
	return []string{"credential.helper=", "credential." + u.Scheme + "://" + u.Host + ".helper=" + helper},
		[]string{"SPUR_GIT_URL=" + r.url, "SPUR_GIT_USER=" + r.login.Username(), "SPUR_GIT_PASSWORD=" + password}
}

// These are credential helpers. usersLogin asks the user's own for a password, and has them store nothing, since the name may be a token.
const (
	printLogin = `printf 'username=%s\npassword=%s\n' "$SPUR_GIT_USER" "$SPUR_GIT_PASSWORD"`
	askHelpers = `printf 'url=%s\nusername=%s\n' "$SPUR_GIT_URL" "$SPUR_GIT_USER" | GIT_CONFIG_PARAMETERS= git credential fill 2>/dev/null`
	givenLogin = `!f() { ` + printLogin + `; }; f`
	usersLogin = `!f() { test "$1" != get || ` + askHelpers + ` || ` + printLogin + `; }; f`
)
