package forge

import (
	"fmt"
	"net/http"

	"github.com/spur-search/spur/internal/base/secret"
)

// Account is who asks the hosts: a token, a GitHub App, or nobody. Its organisations share its rate limits. It is safe for concurrent use.
type Account struct {
	file string
	// token reads the file each time, since some tokens last only an hour.
	token func() string
	// app takes the place of token, and its key that of file.
	app     *app
	limits  Limits
	network http.RoundTripper
}

func newAccount(file string, token func() string) *Account {
	network := http.DefaultTransport.(*http.Transport).Clone()
	network.MaxIdleConnsPerHost = 2 * installationsAtOnce
	return &Account{file: file, token: token, limits: Limits{token: token}, network: network}
}

func (a *Account) isAnonymous() bool { return a.file == "" }

// NewAccount returns the account of the token in a file, or with "", an anonymous one.
func NewAccount(tokenFile string) (*Account, error) {
	if tokenFile == "" {
		return newAccount("", func() string { return "" }), nil
	}
	token, err := secret.FollowToken(tokenFile)
	if err != nil {
		return nil, fmt.Errorf("%w; --host-token-file needs an access token that the code host has made", err)
	}
	return newAccount(tokenFile, token), nil
}

var neededScopes = map[Kind]string{
	GitHub: "the right to read contents and metadata",
	GitLab: "read_api and read_repository",
	Gitea:  "read:organization and read:repository",
}

// remedy says what to do about a status from a kind of host, or returns "".
func (a *Account) remedy(kind Kind, status int) string {
	switch {
	case status >= http.StatusInternalServerError:
		return "the host or its proxy is failing"
	case a.app != nil && status == http.StatusUnauthorized:
		return "check --github-app-id, the key in " + a.file + " and this machine's clock"
	case a.app != nil && (status == http.StatusNotFound || status == http.StatusForbidden):
		return "check the address, and that the App's installation has " + neededScopes[kind]
	case status == http.StatusNotFound && a.file == "":
		return "check the address, or give a token with --host-token-file if it is private"
	case status == http.StatusNotFound:
		return "check the address, and that the token in " + a.file + " can see it"
	case status != http.StatusUnauthorized && status != http.StatusForbidden:
		return ""
	case a.file == "":
		return "give a token with --host-token-file"
	case status == http.StatusUnauthorized:
		return "the host doesn't accept the token in " + a.file + ", so put a new one there"
	}
	return "the token in " + a.file + " needs " + neededScopes[kind]
}
