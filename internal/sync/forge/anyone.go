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
	"syscall"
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
	if isDaemon(gitURL) {
		access, err := tryDaemon(ctx, gitURL)
		if err != nil {
			return "", fmt.Errorf("%s: %w", undecided, err)
		}
		return access, nil
	}
	response, err := greet(ctx, gitURL)
	if err != nil {
		return "", fmt.Errorf("%s: %w", undecided, err)
	}
	defer response.Body.Close()
	status := response.StatusCode
	_, isLimited := rateLimit(status, response.Header, nil)
	switch {
	case status >= http.StatusInternalServerError, isLimited, status == http.StatusRequestTimeout:
		return "", fmt.Errorf("%s: %w", undecided, refusalIn(response))
	case asksForLogin(response):
		return Login, nil
	case status == http.StatusOK && strings.HasPrefix(response.Header.Get("Content-Type"), refsType):
		return Anyone, nil
	}
	return Absent, nil
}

// IsNoServer reports an error of TryAccess which says that the host's name has no address, or that nothing listens there.
func IsNoServer(err error) bool {
	lookup, isLookup := errors.AsType[*net.DNSError](err)
	return isLookup && lookup.IsNotFound || errors.Is(err, syscall.ECONNREFUSED)
}

func asksForLogin(response *http.Response) bool {
	status := response.StatusCode
	_, isLimited := rateLimit(status, response.Header, nil)
	return !isLimited && (status == http.StatusUnauthorized || status == http.StatusForbidden)
}

// greet makes git's first request.
func greet(ctx context.Context, gitURL string) (*http.Response, error) {
	return askAsStranger(ctx, http.MethodGet, strings.TrimRight(gitURL, "/")+refsPath+"?service=git-upload-pack", "")
}

func askAsStranger(ctx context.Context, method, address, body string) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, address, strings.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Git-Protocol", "version=2") // The first answer then lists no refs.
	request.Header.Set("User-Agent", "git/spur")    // Some hosts serve git only to git.
	if body != "" {
		request.Header.Set("Content-Type", "application/x-git-upload-pack-request")
	}
	return stranger.Do(request)
}

func refusalIn(response *http.Response) error {
	return &Refusal{Status: response.StatusCode, Header: response.Header, host: response.Request.URL.Host}
}

func isDaemon(gitURL string) bool { return strings.HasPrefix(gitURL, "git://") }

// dialDaemon sends git's first packet to a git daemon. The connection ends with the context.
func dialDaemon(ctx context.Context, gitURL string) (net.Conn, error) {
	u, err := url.Parse(gitURL)
	if err != nil {
		return nil, err
	}
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), "9418")))
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	_, err = io.WriteString(conn, packet("git-upload-pack "+u.Path+"\x00host="+u.Host+"\x00\x00version=2\x00"))
	return conn, err
}

// tryDaemon reads a git daemon's first packet, which begins with ERR if it refuses.
func tryDaemon(ctx context.Context, gitURL string) (Access, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	conn, err := dialDaemon(ctx, gitURL)
	if err != nil {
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
