package forge

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strings"
	"sync"
	"time"
)

const (
	// identifyTimeout is the most that a request which hangs delays a commit.
	identifyTimeout = 5 * time.Second
	// loginTimeout is for finding a login, which may take a listing of the remote's branches.
	loginTimeout = 15 * time.Second
	// quietFor is how long a site that isn't seen to be a Gitea is spared questions.
	quietFor = 10 * time.Minute
)

// giteaURL splits a git URL into what would be a Gitea's own address, and a repository's path there.
var giteaURL = regexp.MustCompile(`^(https?://.+)/([^/]+/[^/]+?)(?:\.git)?/*$`)

// followNone keeps a login to the address that it was meant for.
func followNone(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }

// Identifier asks the host of a plain git URL which repository is there. Only Gitea's API is at git's own
// address and takes git's own login, so no other tells. It is safe for concurrent use.
type Identifier struct {
	// quietUntil has a time for each site that has failed to answer as a Gitea.
	quietUntil sync.Map
}

// Question is about one URL.
type Question struct {
	URL string
	// WasAnswered says that the host has given an id for it before.
	WasAnswered bool
	// IsDirect reports whether git itself goes to that address.
	IsDirect func() bool
	// Transport returns git's way to a URL's host.
	Transport func(ctx context.Context, url string) http.RoundTripper
	// Logins each return a header Authorization that git has for a URL, or "". They are tried in turn, once a Gitea has refused a stranger.
	Logins []func(ctx context.Context, url string) string
}

// Identify returns the repository's id and time of creation, as one word. It returns "" if the host doesn't tell.
func (i *Identifier) Identify(ctx context.Context, q Question) string {
	parts := giteaURL.FindStringSubmatch(q.URL)
	if parts == nil {
		return ""
	}
	site, address := parts[1], parts[1]+"/api/v1/repos/"+parts[2]
	if (i.isQuiet(site) && !q.WasAnswered) || !q.IsDirect() {
		return ""
	}
	client := &http.Client{Transport: q.Transport(ctx, q.URL), CheckRedirect: followNone}
	id, isGitea := askGitea(ctx, client, address, "")
	if !isGitea {
		i.quietUntil.Store(site, time.Now().Add(quietFor))
	}
	if id != "" || !isGitea {
		return id
	}
	refused := ""
	for _, find := range q.Logins {
		finding, cancel := context.WithTimeout(ctx, loginTimeout)
		login := find(finding, q.URL)
		cancel()
		if login == "" || login == refused {
			continue
		}
		if id, _ := askGitea(ctx, client, address, login); id != "" {
			return id
		}
		refused = login
	}
	return ""
}

func (i *Identifier) isQuiet(site string) bool {
	stored, _ := i.quietUntil.Load(site)
	until, _ := stored.(time.Time)
	return time.Now().Before(until)
}

func askGitea(ctx context.Context, client *http.Client, address, login string) (id string, isGitea bool) {
	ctx, cancel := context.WithTimeout(ctx, identifyTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return "", false
	}
	if login != "" {
		request.Header.Set("Authorization", login)
	}
	response, err := client.Do(request)
	if err != nil {
		return "", false
	}
	defer response.Body.Close()
	var answer struct {
		ID           int64
		Created      time.Time `json:"created_at"`
		Message, URL string
	}
	if json.NewDecoder(io.LimitReader(response.Body, maxAnswer)).Decode(&answer) != nil {
		return "", false
	}
	if response.StatusCode == http.StatusOK && answer.ID != 0 {
		return fmt.Sprint(answer.ID, "@", answer.Created.Unix()), true
	}
	// Its errors link to its API's manual, but for the one of a site that shows strangers nothing.
	return "", strings.HasSuffix(answer.URL, "/api/swagger") || strings.HasPrefix(answer.Message, "Only signed in user")
}
