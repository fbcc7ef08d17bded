package auth

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"golang.org/x/oauth2"
)

// gitHub is the protocol of GitHub and its Enterprise Server, which have OAuth but no OIDC for users.
type gitHub struct {
	url    string
	client *http.Client
}

func (g gitHub) endpoint(context.Context) (oauth2.Endpoint, error) {
	return oauth2.Endpoint{AuthURL: g.url + "/login/oauth/authorize", TokenURL: g.url + "/login/oauth/access_token", AuthStyle: oauth2.AuthStyleInParams}, nil
}

// apiURL is on a host of its own in GitHub's clouds, and under a path on an Enterprise Server.
func (g gitHub) apiURL() string {
	host := strings.TrimPrefix(strings.ToLower(g.url), "https://")
	if host == "github.com" || strings.HasSuffix(host, ".ghe.com") {
		return "https://api." + host
	}
	return g.url + "/api/v3"
}

func (g gitHub) account(ctx context.Context, token *oauth2.Token, _ string) (account, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, g.apiURL()+"/user", nil)
	if err != nil {
		return account{}, err
	}
	req.Header.Set("Accept", "application/vnd.github+json")
	token.SetAuthHeader(req)
	var user struct {
		ID    uint64 `json:"id"`
		Login string `json:"login"`
	}
	if err := fetchJSON(g.client, req, &user); err != nil {
		return account{}, fmt.Errorf("GET /user: %w", err)
	}
	if user.ID == 0 {
		return account{}, errors.New("GET /user gave no id")
	}
	return account{id: strconv.FormatUint(user.ID, 10), name: user.Login}, nil
}
