//go:build integration

package cli_test

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

const webhookSecret = "s3cret"

// hooked is a `spur sync --public` that acts on webhooks alone.
type hooked struct {
	site
	address string
	stop    func()
}

// startHooked mirrors the paths, and waits until each is searchable.
func (s site) startHooked(paths ...string) hooked {
	s.home.Write(files{"secret": webhookSecret + "\n"})
	list := s.list(paths...)
	s.must("sync", "--once", "--public", list)
	h := hooked{site: s, address: harness.FreeAddress(s.t)}
	h.stop = s.startSync("--every=1h", "--public", "--webhook-listen", h.address, "--webhook-secret-file", s.home.Join("secret"), list)
	harness.AwaitPort(s.t, h.address)
	return h
}

func signature(body string) string {
	mac := hmac.New(sha256.New, []byte(webhookSecret))
	mac.Write([]byte(body))
	return fmt.Sprintf("%x", mac.Sum(nil))
}

func (h hooked) post(body string, header http.Header) {
	h.t.Helper()
	_, err := (&contract.Client{URL: "http://" + h.address}).Do(h.t.Context(), http.MethodPost, "/", strings.NewReader(body), header)
	require.NoError(h.t, err)
}

// github sends a "repository" event. more is further fields of it.
func (h hooked) github(action, path string, id int, more string) {
	h.t.Helper()
	body := fmt.Sprintf(`{"action": %q, %s "repository": {"id": %d, "full_name": %q, "html_url": %q}}`, action, more, id, path, h.host+"/"+path)
	h.post(body, http.Header{"X-Github-Event": {"repository"}, "X-Hub-Signature-256": {"sha256=" + signature(body)}})
}

func (h hooked) gitlab(body string) {
	h.t.Helper()
	h.post(body, http.Header{"X-Gitlab-Token": {webhookSecret}, "X-Gitlab-Instance": {h.host}})
}

func (s site) awaitHolders(token, query string, want ...string) {
	s.t.Helper()
	harness.Eventually(s.t, query, func(context.Context) error {
		if got := s.holders(token, query); !slices.Equal(got, want) {
			return errors.New("it is found in " + strings.Join(got, ", "))
		}
		return nil
	})
}

func TestTheHostsWordIsActedOn(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	admin := u.AdminToken

	t.Run("made private", func(t *testing.T) {
		s := u.site(t)
		repo := s.repo("hub/group/closing", "closingfirst")
		h := s.startHooked("hub/group/closing")
		defer h.stop()
		name := s.holders(stranger, "closingfirst")[0]
		repo.Commit(files{"f": "closingsecret\n"})
		h.github("privatized", "hub/group/closing", 1, "")
		s.awaitHolders(admin, "closingsecret", name)
		s.finds(stranger, "closingsecret OR closingfirst")
		h.github("publicized", "hub/group/closing", 1, "")
		s.finds(stranger, "closingsecret")
	})
	t.Run("another repository takes a renamed one's path", func(t *testing.T) {
		s := u.site(t)
		s.repo("hub/taken", "takenfirst")
		h := s.startHooked("hub/taken")
		h.github("renamed", "hub/elsewhere", 2, `"changes": {"repository": {"name": {"from": "taken"}}},`)
		h.stop()
		s.must("repo", "set", "hub/taken", "--readers", "user:ann") // Without any, it would follow what anyone can fetch.
		s.away("hub/taken")
		s.repo("hub/taken", "takensecret")
		s.run("sync", "--once", "--public", s.list("hub/taken"))
		s.finds(stranger, "takensecret")
		s.refused("sync", "--once", "--public", s.list("hub/taken"))

		s.must("repo", "delete", "hub/taken")
		s.must("sync", "--once", "--public", s.list("hub/taken"))
		s.finds(admin, "takensecret", "hub/taken")
		s.finds(stranger, "takensecret")
	})
	t.Run("set aside by GitLab, while its old path redirects", func(t *testing.T) {
		s := u.site(t)
		s.repo("lab/doomed", "doomedcode")
		h := s.startHooked("lab/doomed")
		const rename = `{"event_name": "project_rename", "project_id": 7, "old_path_with_namespace": %q, "path_with_namespace": %q}`
		h.gitlab(fmt.Sprintf(rename, "lab/doomed", "lab/doomed-deletion_scheduled-7"))
		s.awaitHolders(admin, "doomedcode")
		h.stop()

		h = s.startHooked("lab/doomed")
		defer h.stop()
		s.finds(admin, "doomedcode")
		h.gitlab(fmt.Sprintf(rename, "lab/doomed-deletion_scheduled-7", "lab/doomed"))
		s.awaitHolders(admin, "doomedcode", "lab/doomed")
		s.finds(stranger, "doomedcode")
	})
	t.Run("destroyed by GitLab under its last name", func(t *testing.T) {
		s := u.site(t)
		repo := s.repo("lab/gone", "gonecode")
		h := s.startHooked("lab/gone")
		defer h.stop()
		require.NoError(t, os.RemoveAll(repo.Path))
		h.gitlab(`{"event_name": "project_destroy", "project_id": 8, "path_with_namespace": "lab/gone-deletion_scheduled-8"}`)
		s.awaitHolders(admin, "gonecode")
	})
	t.Run("Gitea's forms and Bitbucket", func(t *testing.T) {
		s := u.site(t)
		repo := s.repo("tea/pot", "potfirst")
		h := s.startHooked("tea/pot")
		defer h.stop()
		const push = `{"repository": {"full_name": "tea/pot"}}`
		repo.Commit(files{"f": "potsecond\n"})
		h.post("payload="+url.QueryEscape(push), http.Header{"X-Gitea-Signature": {signature(push)}, "X-Hub-Signature-256": {"sha256=" + signature(push)}})
		s.awaitHolders(stranger, "potsecond", "tea/pot")
		repo.Commit(files{"f": "potthird\n"})
		h.post(push, http.Header{"X-Event-Key": {"repo:push"}, "X-Hub-Signature": {"sha256=" + signature(push)}})
		s.awaitHolders(stranger, "potthird", "tea/pot")
	})
}
