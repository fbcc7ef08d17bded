package forge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
)

const (
	// refsPath is the first thing that git asks a remote for, and refsType what a git server answers with.
	refsPath = "/info/refs"
	refsType = "application/x-git-upload-pack-advertisement"
	// maxRedirects allows for a change of scheme, of host and of name.
	maxRedirects = 5

	undecided = "can't tell whether it can be fetched with no login"
)

// stranger has no login of any kind. Git itself would find one in a credential
// helper, in .netrc, or in settings that add a header or rewrite the URL.
var stranger = &http.Client{
	Timeout: requestTimeout,
	CheckRedirect: func(next *http.Request, earlier []*http.Request) error {
		isSignInPage := !strings.HasSuffix(next.URL.Path, refsPath)
		if isSignInPage || len(earlier) > maxRedirects {
			return http.ErrUseLastResponse
		}
		next.URL.User = nil
		return nil
	},
}

// Access is who can fetch a repository.
type Access string

// What a host may say to someone with no login.
const (
	Anyone Access = "anyone"
	// Login says that the host asks for one.
	Login Access = "login"
	// Absent is any other refusal, such as a 404 or a web page. A proxy answers so while the host behind it is down.
	Absent Access = "absent"
)

// TryAccess finds out whether git could fetch from an http, https or git URL with no login, on any kind of host.
// What a host calls public may still be for those who have signed in. An error means that the host gave no verdict.
func TryAccess(ctx context.Context, gitURL string) (Access, error) {
	if strings.HasPrefix(gitURL, "git://") {
		access, err := tryDaemon(ctx, gitURL)
		if err != nil {
			return "", fmt.Errorf("%s: %w", undecided, err)
		}
		return access, nil
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimRight(gitURL, "/")+refsPath+"?service=git-upload-pack", nil)
	if err != nil {
		return "", err
	}
	request.Header.Set("Git-Protocol", "version=2") // The answer then lists no refs.
	request.Header.Set("User-Agent", "git/spur")    // Some hosts serve git only to git.
	response, err := stranger.Do(request)
	if err != nil {
		return "", fmt.Errorf("%s: %w", undecided, err)
	}
	defer response.Body.Close()
	status := response.StatusCode
	_, isLimited := rateLimit(status, response.Header, nil)
	switch {
	case status >= http.StatusInternalServerError, isLimited, status == http.StatusRequestTimeout:
		return "", fmt.Errorf("%s: %w", undecided, &Refusal{Status: status, Header: response.Header, host: request.URL.Host})
	case status == http.StatusUnauthorized, status == http.StatusForbidden:
		return Login, nil
	case status == http.StatusOK && strings.HasPrefix(response.Header.Get("Content-Type"), refsType):
		return Anyone, nil
	}
	return Absent, nil
}

// tryDaemon sends git's first packet to a git daemon. That answers with a packet too, which begins with ERR if it refuses.
func tryDaemon(ctx context.Context, gitURL string) (Access, error) {
	u, err := url.Parse(gitURL)
	if err != nil {
		return "", err
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), "9418")))
	if err != nil {
		return "", err
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	request := "git-upload-pack " + u.Path + "\x00host=" + u.Host + "\x00\x00version=2\x00"
	if _, err := fmt.Fprintf(conn, "%04x%s", len(request)+4, request); err != nil {
		return "", err
	}
	var answer [8]byte
	_, err = io.ReadFull(conn, answer[:])
	switch {
	case errors.Is(err, io.EOF), err == nil && string(answer[4:]) == "ERR ":
		return Absent, nil
	case err != nil:
		return "", err
	}
	return Anyone, nil
}
