package secret

import (
	"net/url"
	"path"
	"regexp"
	"strconv"
	"strings"
)

// hidden stands for a login that has been left out.
const hidden = "***"

var scheme = regexp.MustCompile(`^[a-zA-Z][a-zA-Z0-9+.-]*://`)

// EscapeHint says how to mend a malformed login.
const EscapeHint = "in a password, write / ? # and % as %2F %3F %23 and %25"

// HasMalformedLogin reports a URL with an @ that ends no login. A password with a slash can leave a URL that
// parses, with part of the login in its path, where errors and logs would repeat it.
func HasMalformedLogin(address string) bool {
	u, err := url.Parse(address)
	if err != nil {
		return strings.Contains(address, "@")
	}
	u.User = nil
	return strings.Contains(u.String(), "@")
}

// WithoutLogin returns the parts of a malformed URL that can't hold a password: its scheme, and what follows its last @ up to any query.
// It doesn't parse the URL, since a password with a / or a # is what most often makes one malformed.
func WithoutLogin(address string) string {
	shown := scheme.FindString(address) + hidden
	at := strings.LastIndex(address, "@")
	if at < 0 {
		return shown
	}
	rest := address[at:]
	if query := strings.IndexAny(rest, "?#"); query >= 0 {
		rest = rest[:query]
	}
	return shown + rest
}

// HideLogins removes from a message the login of each URL in some inputs, such as a command's arguments.
// The message may have quoted an input, or have taken it for a path.
func HideLogins(message string, inputs []string) string {
	for _, input := range inputs {
		for _, afterScheme := range strings.Split(input, "://")[1:] {
			at := strings.LastIndex(afterScheme, "@")
			if at < 0 || afterScheme[:at] == "git" { // Code hosts share the ssh account git among all users.
				continue
			}
			login := afterScheme[:at+1]
			quoted := strconv.Quote(login)
			for _, spelling := range []string{login, quoted[1 : len(quoted)-1], path.Clean(login)} {
				message = strings.ReplaceAll(message, "/"+spelling, "/"+hidden+"@")
			}
		}
	}
	return message
}
