package mirror

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	_ "embed" // For PostReceiveHook.
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"
)

const (
	// maxPayload is the largest webhook that GitHub sends.
	maxPayload = 25 << 20
	// privateWithin is how long a webhook's answer waits for the server. Hosts give up after 10 seconds.
	privateWithin = 5 * time.Second
)

// PostReceiveHook is a git hook that pushes its repository to Spur.
//
//go:embed post-receive
var PostReceiveHook string

// Webhooks returns the handler for GitHub, GitLab, Gitea, Bitbucket, Azure DevOps and Gerrit, which refuses everything
// while the secret is empty. An event can hide or delete a repository, and never opens one or says whose commits are at a URL.
// What is fetched, and from where, never comes from a request.
func (m *Mirror) Webhooks(currentSecret func() []byte) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("POST /", func(w http.ResponseWriter, r *http.Request) {
		body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxPayload))
		if err != nil {
			http.Error(w, "The body is cut off, or over 25 MiB.", http.StatusRequestEntityTooLarge)
			return
		}
		// A form's signature is of the whole body at GitHub, and of the JSON alone at Gitea.
		payload, isForm := formPayload(body)
		secret := currentSecret()
		signed := isSigned(r.Header, body, secret) || (isForm && isSigned(r.Header, payload, secret))
		if len(secret) == 0 || (!signed && !bearsSecret(r, secret)) {
			m.config.Log.Warn("refused a webhook whose signature is wrong or absent", "from", r.RemoteAddr)
			http.Error(w, "Set this webhook's secret to the one in spur sync's --webhook-secret-file.", http.StatusUnauthorized)
			return
		}
		e, err := parseEvent(r.Header, payload)
		if err != nil {
			http.Error(w, "The body is not a webhook's JSON.", http.StatusBadRequest)
			return
		}
		if mayChangeAccess(r.Header, payload) {
			m.copier.noteEvent(withdrawnBy(r.Header, payload))
		}
		concerned, err := m.react(r.Context(), e)
		if err != nil {
			m.config.Log.Error("can't save what a webhook said; a restart may forget it", "error", err)
			http.Error(w, "spur sync can't write to its --data folder.", http.StatusInternalServerError)
			return
		}
		// Not an error even for none: hosts switch off a webhook that fails, and one may cover a whole organisation.
		w.Header().Set("Content-Type", "text/plain; charset=utf-8")
		fmt.Fprintf(w, "Mirrored repositories that this concerns: %d\n", concerned)
	})
	return mux
}

func isSigned(header http.Header, body, secret []byte) bool {
	mac := hmac.New(sha256.New, secret)
	mac.Write(body)
	// X-Hub-Signature is Bitbucket's. GitHub and Gitea put an SHA-1 there, so it comes last.
	signed := cmp.Or(header.Get("X-Hub-Signature-256"), header.Get("X-Gitea-Signature"), header.Get("X-Hub-Signature"))
	signature, _ := hex.DecodeString(strings.TrimPrefix(signed, "sha256="))
	return hmac.Equal(signature, mac.Sum(nil))
}

// bearsSecret is for hosts that sign nothing. GitLab sends the secret in a header, Azure DevOps as a password, and Gerrit only in the URL.
func bearsSecret(r *http.Request, secret []byte) bool {
	_, password, _ := r.BasicAuth()
	want := sha256.Sum256(secret) // Comparing hashes hides the length.
	return slices.ContainsFunc([]string{r.Header.Get("X-Gitlab-Token"), password, r.URL.Query().Get("token")}, func(given string) bool {
		hash := sha256.Sum256([]byte(given))
		return hmac.Equal(hash[:], want[:])
	})
}

// formPayload returns the JSON of a form that has it in one field. Any other body is the JSON itself.
func formPayload(body []byte) (payload []byte, isForm bool) {
	if !json.Valid(body) {
		if form, err := url.ParseQuery(string(body)); err == nil && form.Has("payload") {
			return []byte(form.Get("payload")), true
		}
	}
	return body, false
}

// react saves what the event says, starts a job for each repository that it may concern, and counts them.
func (m *Mirror) react(ctx context.Context, e event) (concerned int, err error) {
	if e.path == "" {
		return 0, nil
	}
	ctx, cancel := context.WithTimeout(ctx, privateWithin)
	defer cancel()
	if e.created || e.deleted || e.from != "" {
		m.listSoon()
	}
	err = m.markPrivate(e)
	targets := m.plan.Load().near(e)
	// A host may go by several names and ports. So those rule a repository out only if another fits better.
	hasPath := func(t target) bool { return e.isAt(t, e.path) || e.isAt(t, e.from) }
	ownHostOnly := slices.ContainsFunc(targets, func(t target) bool { return hasPath(t) && e.isFrom(t) })
	ownSiteOnly := slices.ContainsFunc(targets, func(t target) bool { return hasPath(t) && e.isFromSiteOf(t) })
	for _, t := range targets {
		atPath := hasPath(t) && (e.isFrom(t) || !ownHostOnly) && (e.isFromSiteOf(t) || !ownSiteOnly)
		meant := atPath || (e.isFromSiteOf(t) && e.hasID(t.record.get()))
		if t.listed != nil && e.id != "" && e.id != t.listed.id() {
			meant = false // It is about another repository, which has or had this one's path.
		}
		if meant {
			err = errors.Join(err, t.record.update(func(s *state) {
				s.InStep = ""
				e.note(t, s, time.Now().UnixMilli())
			}))
			m.forestallPublishing(ctx, t.record)
			// The job may have to wait for a long fetch. If this fails, the job tries again, and logs why.
			_ = m.follow(ctx, t, closing)
		}
		if e.private != nil && !e.group && e.isAt(t, e.path+wikiSuffix) && (e.isFrom(t) || !ownHostOnly) {
			err = errors.Join(err, t.record.update(func(s *state) { s.Host.see(*e.private, time.Now().UnixMilli()) }))
			m.forestallPublishing(ctx, t.record)
			_ = m.follow(ctx, t, closing) // Otherwise the next pass does.
		}
		if meant || e.mayConcern(t) {
			concerned++
			m.jobs.urge(m.syncJob(t))
		}
	}
	return concerned, err
}
