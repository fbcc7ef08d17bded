package mirror

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/sync/forge"
	"github.com/spur-search/spur/internal/sync/forge/forgetest"
)

// surveyed returns a copier whose survey has just taken about a tenth of a GitLab's hourly limit. lease gives the server's word on it.
func surveyed(t *testing.T, lease func() string) *copier {
	lab := forgetest.RandomGitLab(rand.New(rand.NewPCG(1, 0)), forgetest.Size{Users: 20, Groups: 7, Repos: 90})
	lab.HourlyLimit, lab.LacksGraphQL = 400, true
	serveHost(t, lab)
	tokenFile := filepath.Join(t.TempDir(), "token")
	require.NoError(t, os.WriteFile(tokenFile, []byte(forgetest.Token), 0o600))
	account, err := forge.NewAccount(tokenFile)
	require.NoError(t, err)
	org, err := forge.Open(forge.GitLab, largeHostURL+"/acme", account)
	require.NoError(t, err)
	host, err := forge.NewHost([]*forge.Org{org}, "")
	require.NoError(t, err)
	server := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintf(w, `{"lease": %s}`, lease()) })
	spur, err := client.New(client.Config{Server: "http://127.0.0.1", Transport: forgetest.InMemory{Handler: server}})
	require.NoError(t, err)
	k := newCopier(&Mirror{config: Config{Client: spur, Log: slog.Default(), Permissions: Permissions{Host: host, Every: 10 * time.Minute, TTL: time.Hour}}})
	paced := k.pacer.Context(t.Context())
	rank, err := host.Check(paced)
	require.NoError(t, err)
	_, err = host.Survey(paced, rank)
	require.NoError(t, err)
	return k
}

func TestAPassThatGoesOnFailingRestsAsAGoodOneDoes(t *testing.T) {
	for name, c := range map[string]struct{ isRenewed, hasFailed, rests bool }{
		"it has renewed the lease": {isRenewed: true, rests: true},
		"it has failed once":       {},
		"it has failed twice":      {hasFailed: true, rests: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			k := surveyed(t, func() string { return `{"seconds_left": 3000}` })
			k.hasRenewed.Store(c.isRenewed)
			earliest, _ := k.restAfter(t.Context(), time.Now(), errors.New("a repository can't be fetched"), c.hasFailed)
			require.Equal(t, c.rests, earliest > 10*time.Minute, "%s: %s", name, earliest)
		})
	}
}

func TestAnOvertakenSyncWaitsOnlyForItsRivalsPass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var finishes time.Time
		k := surveyed(t, func() string {
			if time.Now().Before(finishes) {
				return `{"pass": "2"}`
			}
			return `{"pass": "2", "copied_at": "2000-01-01T00:00:00Z"}`
		})
		finishes = time.Now().Add(time.Minute)
		earliest, _ := k.restAfter(t.Context(), time.Now(), errSuperseded, false)
		require.WithinRange(t, time.Now(), finishes, finishes.Add(rivalPoll))
		require.Less(t, earliest, time.Minute)
	})
}
