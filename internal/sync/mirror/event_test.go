package mirror_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/mirror"
	"github.com/spur-search/spur/internal/sync/pushtest"
	"github.com/spur-search/spur/test/tier"
)

// publicWorld has mirrored o/r with --public.
func publicWorld(t *testing.T) (*world, pushtest.Dir, *mirror.Mirror) {
	w := newWorld(t)
	repo := w.repo("o/r", files{"a": "1"})
	w.list("o/r")
	w.config.Public = true
	m := w.open()
	require.NoError(t, m.Once())
	require.True(t, w.isPublic("o/r"))
	return w, repo, m
}

func (w *world) isPublic(name string) bool {
	repo, err := w.spur.Client.Repo(w.t.Context(), name)
	require.NoError(w.t, err)
	return repo.Public
}

// tell delivers a signed event, in which HOST stands for the git host's URL.
func (w *world) tell(m *mirror.Mirror, body string, headers ...string) {
	body = strings.ReplaceAll(body, "HOST", w.url)
	headers = append(headers, "X-Hub-Signature", "sha256="+sign(secret, body), "X-Gitlab-Instance", w.url)
	require.Equal(w.t, 200, deliver(m, body, headers...))
}

func TestEachHostsWordForPrivate(t *testing.T) {
	tier.Integration(t)
	for name, body := range map[string]string{
		"GitHub or Gitea": `{"repository": {"full_name": "o/r", "private": true, "html_url": "https://another-name.example/o/r"}}`,
		"Gitea's owner":   `{"repository": {"full_name": "o/r", "private": false, "internal": false, "owner": {"visibility": "limited"}}}`,
		"Bitbucket DC":    `{"changes": [], "repository": {"full_name": "o/r", "slug": "r", "public": false, "project": {"public": false}}}`,
		"GitLab project":  `{"project": {"path_with_namespace": "o/r", "visibility_level": 10}}`,
		"GitLab system":   `{"event_name": "project_update", "path_with_namespace": "o/r", "project_visibility": "private"}`,
		"Bitbucket":       `{"changes": [], "repository": {"full_name": "o/r", "is_private": true, "links": {"html": {"href": "HOST/o/r"}}}}`,
	} {
		t.Run(name, func(t *testing.T) {
			w, repo, m := publicWorld(t)
			w.tell(m, strings.ReplaceAll(body, "o/r", "r"))
			require.True(t, w.isPublic("o/r"), "that is another repository")

			require.NoError(t, os.RemoveAll(repo.Path)) // A private remote may no longer answer.
			w.tell(m, body)
			require.False(t, w.isPublic("o/r"))

			require.NoError(t, w.spur.Client.PatchRepo(t.Context(), "o/r", api.RepoPatch{Public: new(true)}))
			w.tell(m, body)
			require.True(t, w.isPublic("o/r"), "the admin has chosen, and the host says nothing new")
		})
	}
}

func about(path string, id int, more string) string {
	return fmt.Sprintf(`{%s "repository": {"id": %d, "full_name": %q, "html_url": "HOST/%s"}}`, more, id, path, path)
}

func TestRenamedRepositoryIsFollowedThroughItsRedirect(t *testing.T) {
	w, repo, m := publicWorld(t)
	w.tell(m, about("p/r", 1, `"action": "transferred", "changes": {"owner": {"from": {"organization": {"login": "o"}}}},`), "X-GitHub-Event", "repository")
	repo.Commit(files{"a": "2"})
	w.tell(m, about("p/r", 1, ""))
	require.Equal(t, files{"a": "2"}, w.spur.Files("o/r"))
	require.True(t, w.isPublic("o/r"))

	w.tell(m, about("p/r", 1, `"action": "privatized",`), "X-GitHub-Event", "repository")
	require.False(t, w.isPublic("o/r"))

	// The user brings the list up to date.
	w.host.Git("clone", repo.Path, "p/r")
	w.list("p/r")
	require.NoError(t, m.Once())
	require.False(t, w.isPublic("p/r"))
}

func TestAPublicMirrorClosesWhenAPrivateForkTakesItsPath(t *testing.T) {
	w, repo, m := publicWorld(t)
	w.tell(m, about("o/r", 1, ""))
	w.closeHost()
	repo.Commit(files{"a": "secret"})
	w.tell(m, about("o/r", 2, ""))
	require.Error(t, m.Once())
	require.Equal(t, files{"a": "1"}, w.spur.Files("o/r"))
	require.False(t, w.isPublic("o/r"))
}

func TestDeletedAndMadeAgainStartsPrivate(t *testing.T) {
	w, repo, m := publicWorld(t)
	require.NoError(t, os.RemoveAll(repo.Path))
	w.repo("o/r", files{"a": "secret"})
	w.tell(m, about("o/r", 1, `"action": "deleted",`), "X-GitHub-Event", "repository")
	require.Equal(t, files{"a": "secret"}, w.spur.Files("o/r"))
	require.False(t, w.isPublic("o/r"))
}

func TestGitLabGroupSetAsideTakesItsProjects(t *testing.T) {
	w, _, m := publicWorld(t)
	w.tell(m, `{"event_name": "group_rename", "group_id": 3, "old_full_path": "o", "full_path": "o-deletion_scheduled-3"}`, "X-Gitlab-Token", secret)
	require.NoError(t, m.Once())
	require.Nil(t, w.spur.Files("o/r"))
}

func TestAnotherUserTakesARenamedGitLabUsersPath(t *testing.T) {
	w, repo, m := publicWorld(t)
	w.spur.Share("o/r")
	w.tell(m, `{"event_name": "user_rename", "old_username": "o", "username": "p"}`)
	require.NoError(t, os.RemoveAll(repo.Path))
	w.repo("o/r", files{"a": "secret"})
	require.Error(t, m.Once())
	require.Equal(t, files{"a": "1"}, w.spur.Files("o/r"))
}

func TestBitbucketDataCenter(t *testing.T) {
	w := newWorld(t)
	w.repo("scm/pay/api", files{"a": "1"})
	w.list("scm/pay/api")
	w.tell(w.open(), `{"changes": [{"type": "UPDATE"}], "repository": {"id": 4, "slug": "api", "project": {"key": "PAY"}, "links": {"self": []}}}`)
	require.Equal(t, files{"a": "1"}, w.spur.Files("pay/api"))
}

func TestALiveGitLabProjectMayBeCalledDeleted(t *testing.T) {
	tier.Integration(t)
	for name, body := range map[string]string{
		"a push":                  `{"event_name": "push", "project": {"id": 9, "path_with_namespace": "o/r-deleted-2024"}}`,
		"a push, by chance of id": `{"event_name": "push", "project": {"id": 2024, "path_with_namespace": "o/r-deleted-2024"}}`,
		"a push, in such a group": `{"event_name": "push", "project": {"id": 9, "path_with_namespace": "o-deleted-9/r"}}`,
		"a rename":                `{"event_name": "project_rename", "project_id": 9, "old_path_with_namespace": "o/r", "path_with_namespace": "o/r-deleted-2024"}`,
		"another's rename":        `{"event_name": "project_rename", "project_id": 2024, "old_path_with_namespace": "o/x", "path_with_namespace": "o/r-deleted-2024"}`,
		"a group's rename":        `{"event_name": "group_rename", "group_id": 3, "old_full_path": "o", "full_path": "o-deleted-2024"}`,
	} {
		t.Run(name, func(t *testing.T) {
			w, _, m := publicWorld(t)
			w.repo("o/r-deleted-2024", files{"b": "2"})
			w.list("o/r", "o/r-deleted-2024")
			require.NoError(t, m.Once())
			w.tell(m, body, "X-Gitlab-Token", secret)
			require.Equal(t, files{"a": "1"}, w.spur.Files("o/r"))
			require.Equal(t, files{"b": "2"}, w.spur.Files("o/r-deleted-2024"))
		})
	}
}

func TestAnotherHostUnderTheSameNameHasItsOwnIDs(t *testing.T) {
	w, _, m := publicWorld(t)
	w.tell(m, about("o/r", 1, ""))
	for _, site := range []string{"http://127.0.0.1:1", "HOST/gitlab"} { // Neither is called.
		w.tell(m, `{"repository": {"id": 1, "full_name": "lab/notes", "private": true, "html_url": "`+site+`/lab/notes"}}`)
		require.True(t, w.isPublic("o/r"), site)
	}
	w.tell(m, `{"repository": {"id": 1, "full_name": "lab/notes", "private": true, "html_url": "HOST/lab/notes"}}`)
	require.False(t, w.isPublic("o/r"), "its own host has renamed it")
}
