package mirror

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	_ "embed" // For PostReceiveHook.
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
)

// maxPayload is the largest webhook that GitHub sends.
const maxPayload = 25 << 20

// PostReceiveHook is a git hook that pushes its repository to Spur.
//
//go:embed post-receive
var PostReceiveHook string

// Webhooks returns the handler for GitHub, GitLab and Gitea, which refuses
// everything if secret is empty. An event only says which repository to look at:
// what is fetched, and from where, never comes from a request.
func (m *Mirror) Webhooks(secret []byte) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("POST /", func(w http.ResponseWriter, r *http.Request) {
		body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxPayload))
		if err != nil {
			http.Error(w, "The body is cut off, or over 25 MiB.", http.StatusRequestEntityTooLarge)
			return
		}
		if !authentic(r.Header, body, secret) {
			m.config.Log.Warn("refused a webhook whose signature is wrong or absent", "from", r.RemoteAddr)
			http.Error(w, "Set this webhook's secret to the one in spur sync's --webhook-secret-file.", http.StatusUnauthorized)
			return
		}
		e, err := parseEvent(r.Header, body)
		if err != nil {
			http.Error(w, "The body is not a webhook's JSON.", http.StatusBadRequest)
			return
		}
		// Not an error even for none: hosts switch off a webhook that fails, and one may cover a whole organisation.
		w.Header().Set("Content-Type", "text/plain; charset=utf-8")
		fmt.Fprintf(w, "Mirrored repositories that this concerns: %d\n", m.react(e))
	})
	return mux
}

func authentic(header http.Header, body, secret []byte) bool {
	mac := hmac.New(sha256.New, secret)
	mac.Write(body)
	signature, _ := hex.DecodeString(cmp.Or(strings.TrimPrefix(header.Get("X-Hub-Signature-256"), "sha256="), header.Get("X-Gitea-Signature")))
	// GitLab sends the secret itself. Hashing it first hides its length.
	token, want := sha256.Sum256([]byte(header.Get("X-Gitlab-Token"))), sha256.Sum256(secret)
	return len(secret) > 0 && (hmac.Equal(signature, mac.Sum(nil)) || hmac.Equal(token[:], want[:]))
}

// event says that something happened to a repository.
type event struct {
	host, path string
	deleted    bool
}

func parseEvent(header http.Header, body []byte) (event, error) {
	// GitHub's default is a form with the JSON in one field.
	if form, ok := strings.CutPrefix(string(body), "payload="); ok {
		decoded, err := url.QueryUnescape(form)
		if err != nil {
			return event{}, err
		}
		body = []byte(decoded)
	}
	var payload struct {
		// GitHub and Gitea.
		Action     string `json:"action"`
		Repository struct {
			FullName string `json:"full_name"`
			HTMLURL  string `json:"html_url"`
		} `json:"repository"`
		// GitLab, whose system hooks name the project at the top.
		EventName string `json:"event_name"`
		Path      string `json:"path_with_namespace"`
		Project   struct {
			Path string `json:"path_with_namespace"`
		} `json:"project"`
	}
	if err := json.Unmarshal(body, &payload); err != nil {
		return event{}, err
	}
	kind := cmp.Or(header.Get("X-GitHub-Event"), header.Get("X-Gitea-Event"))
	e := event{
		path:    cmp.Or(payload.Repository.FullName, payload.Project.Path, payload.Path),
		deleted: kind == "repository" && payload.Action == "deleted" || payload.EventName == "project_destroy",
	}
	if site, err := url.Parse(cmp.Or(payload.Repository.HTMLURL, header.Get("X-Gitlab-Instance"))); err == nil {
		e.host = strings.ToLower(site.Hostname())
	}
	return e, nil
}

// react starts a job for each repository that the event may concern, and counts them.
func (m *Mirror) react(e event) (concerned int) {
	if e.path == "" {
		return 0
	}
	for _, t := range *m.plan.Load() {
		// A needless fetch is harmless, so the path alone will do: a host may go by
		// several names, or be served under a prefix. A deletion needs the host too.
		where := "/" + cmp.Or(t.remote.path, t.name)
		if len(where) <= len(e.path) || !strings.EqualFold(where[len(where)-len(e.path)-1:], "/"+e.path) {
			continue
		}
		concerned++
		if e.deleted && e.host != "" && e.host == t.remote.host && strings.EqualFold(t.remote.path, e.path) {
			m.jobs.urge(t, m.removeIfGone)
		} else {
			m.jobs.urge(t, m.sync)
		}
	}
	return concerned
}

// removeIfGone acts on news of a deletion, unless the remote still answers: an old event can be delivered again.
func (m *Mirror) removeIfGone(ctx context.Context, t target) error {
	if t.clone().update(ctx) == nil {
		return m.sync(ctx, t)
	}
	return m.remove(ctx, t)
}
