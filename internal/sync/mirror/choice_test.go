package mirror_test

import (
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/pushtest"
	"github.com/spur-search/spur/test/tier"
)

func (w *world) closeHost() { w.answerStrangers(refusals["401"]) }

func (w *world) openHost() { w.answerWith(w.backend.ServeHTTP) }

func (w *world) loseCache() { require.NoError(w.t, os.RemoveAll(w.config.Data)) }

func (w *world) setPublic(name string, public bool) {
	w.spur.Patch(name, api.RepoPatch{Public: &public})
}

// pass is a run of `spur sync --once` that must succeed.
func (w *world) pass() {
	w.t.Helper()
	err := w.once()
	require.NoError(w.t, err, w.log())
}

// withLogin has listed o/r with a login, and has made a pass.
func withLogin(t *testing.T, public bool) (*world, pushtest.Dir) {
	w := newWorld(t)
	w.config.Public = public
	repo := w.repo("o/r", files{"a": "1"})
	w.listWithLogin("o/r")
	w.pass()
	return w, repo
}

// keepsSecret commits, and checks that the next pass doesn't push that to a public repository.
func (w *world) keepsSecret(repo pushtest.Dir, name string) {
	w.t.Helper()
	repo.Commit(files{"a": "secret"})
	wasPublic := true
	w.spur.BeforePush = func() { wasPublic = w.isPublic(name) }
	w.syncsTo(name, files{"a": "secret"})
	require.False(w.t, wasPublic)
}

func TestARestoreDoesNotReopenWhatHasClosed(t *testing.T) {
	w, repo := withLogin(t, true)
	restore := w.spur.Backup()
	w.closeHost()
	w.pass()
	restore()
	w.keepsSecret(repo, "o/r")
}

func TestAChoiceWhileItWasOpenEndsWhenItCloses(t *testing.T) {
	w, repo := withLogin(t, false)
	w.setPublic("o/r", true)
	w.closeHost()
	w.keepsSecret(repo, "o/r")
}

func TestAnOldWebhookDoesNotKeepAClosedRemotePublic(t *testing.T) {
	w, repo := withLogin(t, true)
	m := w.open()
	w.closeHost()
	w.tell(m, `{"repository": {"full_name": "o/r", "private": true}}`)
	m.Close()
	w.openHost()
	w.setPublic("o/r", true)
	w.pass()
	require.True(t, w.isPublic("o/r"))
	w.closeHost()
	w.keepsSecret(repo, "o/r")
}

func TestAChoiceSinceItClosedIsKeptOnTheServer(t *testing.T) {
	w, repo := withLogin(t, true)
	w.config.TrustSources = true
	w.closeHost()
	w.pass()
	w.setPublic("o/r", true)
	restore := w.spur.Backup()
	w.loseCache()
	w.pass()
	require.True(t, w.isPublic("o/r"))

	w.openHost()
	w.pass()
	w.closeHost()
	w.pass()
	require.False(t, w.isPublic("o/r"), "it has closed again")
	restore()
	w.keepsSecret(repo, "o/r")
}

func TestARestoreBringsBackNoEndedChoiceWithoutTheRecords(t *testing.T) {
	w, repo := withLogin(t, true)
	w.closeHost()
	w.pass()
	w.setPublic("o/r", true)
	restore := w.spur.Backup()
	w.openHost()
	w.pass()
	w.closeHost()
	w.pass()
	restore()
	w.loseCache()
	w.keepsSecret(repo, "o/r")
}

func TestAChoiceOutlastsARestoreAndALaterLossOfTheRecords(t *testing.T) {
	w, _ := withLogin(t, true)
	w.config.TrustSources = true
	w.closeHost()
	w.pass()
	w.setPublic("o/r", true)
	w.spur.Backup()()
	w.pass()
	w.loseCache()
	w.pass()
	require.True(t, w.isPublic("o/r"))
}

func TestARestoreDoesNotUndoTheHostsWord(t *testing.T) {
	w, _, m := publicWorld(t)
	restore := w.spur.Backup()
	w.tell(m, `{"repository": {"full_name": "o/r", "private": true}}`)
	restore()
	require.NoError(t, m.Once())
	require.False(t, w.isPublic("o/r"))
}

func TestAChoiceUnderAnEarlierReleaseHolds(t *testing.T) {
	w, _ := withLogin(t, true)
	w.config.TrustSources = true
	w.closeHost()
	w.pass()
	origin := w.spur.Repo("o/r").Origin
	origin.Notes, origin.Runner = api.Notes{}, ""
	w.spur.Patch("o/r", api.RepoPatch{Public: new(true), Origin: &origin})
	records, err := filepath.Glob(w.home.Join("data/*/*.json"))
	require.NoError(t, err)
	place := strings.TrimPrefix(w.url, "http://") + "/o/r"
	record := `{"format": 2, "key": "` + place + `", "place": "` + place + `", "name": "o/r", "pushed": true, "access": "login"}`
	require.NoError(t, os.WriteFile(records[0], []byte(record), 0o600))
	for range 2 {
		w.pass()
		require.True(t, w.isPublic("o/r"))
		w.loseCache()
	}
}

func TestABadLineDoesNotKeepAClosedRemotePublic(t *testing.T) {
	w, _ := withLogin(t, true)
	w.list("o/r", "o/s not a name")
	w.closeHost()
	require.ErrorContains(t, w.once(), "line 3")
	require.False(t, w.isPublic("o/r"))
}

func TestWhatMayNotBeDeletedStillTurnsPrivate(t *testing.T) {
	w, _ := withLogin(t, true)
	w.config.MaxDelete = 0
	w.repo("o/other", files{"b": "2"})
	w.listWithLogin("o/other")
	w.closeHost()
	require.Error(t, w.once())
	require.False(t, w.isPublic("o/r"))
}

// editRecords writes each record as one of format 3, with changes.
func (w *world) editRecords(edit func(fields map[string]any)) {
	records, err := filepath.Glob(w.home.Join("data/*/*.json"))
	require.NoError(w.t, err)
	for _, path := range records {
		var fields map[string]any
		text, err := os.ReadFile(path)
		require.NoError(w.t, err)
		require.NoError(w.t, json.Unmarshal(text, &fields))
		origin := fields["origin"].(map[string]any)
		fields["format"], fields["place"], fields["pushed"] = 3, origin["place"], origin["sync"] != nil
		if remote, isRemote := fields["remote"].(map[string]any); isRemote {
			fields["access"] = map[any]string{"open": "anyone", "closed": "absent"}[remote["is"]]
		}
		delete(fields, "origin")
		delete(fields, "remote")
		edit(fields)
		text, err = json.Marshal(fields)
		require.NoError(w.t, err)
		require.NoError(w.t, os.WriteFile(path, text, 0o600))
	}
}

func TestARemoteWhoseURLIsNotRecordedStillTurnsPrivate(t *testing.T) {
	tier.Integration(t)
	for records, age := range map[string]func(*world){
		"lost": (*world).loseCache,
		"of format 2": func(w *world) {
			w.editRecords(func(fields map[string]any) { fields["format"], fields["url"] = 2, "" })
		},
	} {
		for fault, lines := range map[string][]string{"a bad line": {"o/stays", "o/leaves", "o/s not a name"}, "too many have left": {"o/stays"}} {
			t.Run(fault+", with records "+records, func(t *testing.T) {
				w := withTwo(t)
				w.config.MaxDelete = 0
				age(w)
				w.list(lines...)
				require.Error(t, w.once())
				require.True(t, w.isPublic("o/leaves"), "it is still open")
				w.closeHost()
				require.Error(t, w.once())
				require.False(t, w.isPublic("o/leaves"))
			})
		}
	}
}

func TestAnOutageThatAnEarlierReleaseSawIsUndone(t *testing.T) {
	w, _ := withLogin(t, true)
	w.answerWith(http.NotFound)
	require.Error(t, w.once())
	origin := w.spur.Repo("o/r").Origin
	origin.Notes = api.Notes{Branch: origin.Branch}
	w.spur.Patch("o/r", api.RepoPatch{Origin: &origin})
	w.editRecords(func(fields map[string]any) {
		fields["format"], fields["hidden_version"] = 2, w.spur.Repo("o/r").Version
	})
	w.openHost()
	w.pass()
	require.True(t, w.isPublic("o/r"))
}
