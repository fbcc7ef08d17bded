package login

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/modelcontextprotocol/go-sdk/oauthex"
	"golang.org/x/oauth2"
)

const (
	// patience is how long the user may take to sign in and consent.
	patience    = 15 * time.Minute
	callTimeout = 30 * time.Second
)

// ThroughBrowser returns a token for the whole API of the Spur whose public URL is server. It calls show with the page at which the user consents.
func ThroughBrowser(ctx context.Context, server, clientName string, show func(page string)) (string, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, patience, errors.New("the browser didn't answer in time"))
	defer cancel()
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	state, verifier, codes := rand.Text(), oauth2.GenerateVerifier(), make(chan string, 1)
	receiver := &http.Server{Handler: receive(server, state, codes), ReadHeaderTimeout: callTimeout}
	go func() { _ = receiver.Serve(listener) }() // It ends with Close.
	defer receiver.Close()

	redirect := "http://" + listener.Addr().String() + "/"
	caller := &http.Client{Timeout: callTimeout, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	registered, err := oauthex.RegisterClient(ctx, server+"/oauth/register", &oauthex.ClientRegistrationMetadata{ClientName: clientName, RedirectURIs: []string{redirect}}, caller)
	if err != nil {
		return "", err
	}
	config := oauth2.Config{
		ClientID: registered.ClientID, RedirectURL: redirect,
		Endpoint: oauth2.Endpoint{AuthURL: server + "/oauth/authorize", TokenURL: server + "/oauth/token", AuthStyle: oauth2.AuthStyleInParams},
	}
	show(config.AuthCodeURL(state, oauth2.S256ChallengeOption(verifier), oauth2.SetAuthURLParam("resource", server)))
	var code string
	select {
	case code = <-codes:
	case <-ctx.Done():
		return "", context.Cause(ctx)
	}
	if code == "" {
		return "", errors.New("the login was denied in the browser")
	}
	token, err := config.Exchange(context.WithValue(ctx, oauth2.HTTPClient, caller), code, oauth2.VerifierOption(verifier))
	if err != nil {
		return "", err
	}
	return token.AccessToken, nil
}

// receive passes on the code of the first answer to this login, which is "" for a denial. Any program or page can send others.
func receive(issuer, state string, codes chan<- string) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		params := r.URL.Query()
		if params.Get("state") != state || params.Get("iss") != issuer {
			http.Error(w, "This is no answer to the waiting 'spur login'.", http.StatusBadRequest)
			return
		}
		const page = `<!doctype html><title>Spur</title><link rel="icon" href="data:,"><p>You can close this tab, and return to the terminal.`
		// The page must be out before the code is, since the server then closes.
		w.Header().Set("Content-Length", fmt.Sprint(len(page)))
		fmt.Fprint(w, page)
		_ = http.NewResponseController(w).Flush()
		select {
		case codes <- params.Get("code"):
		default:
		}
	}
}
