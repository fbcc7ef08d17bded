package mirror

import (
	"flag"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/sync/forge"
	"github.com/spur-search/spur/internal/sync/forge/forgetest"
)

var (
	leaseProjects = flag.Int("projects", 0, "run TestTheDefaultLeaseHoldsAtGitLab with so many projects")
	leaseGroups   = flag.Int("groups", 500, "its groups")
	leaseLimit    = flag.Int("hourly-limit", 5000, "its limit by the hour, or 0 for 2,000 a minute")
)

// TestTheDefaultLeaseHoldsAtGitLab is a measurement. Passes of permissions share the limit with listings, and with polls that take all
// that they are allowed. No git runs. Like TestALargeHost, it runs only when it is asked for:
//
//	go test ./internal/sync/mirror -run DefaultLease -projects 10000 -for 6h -v
func TestTheDefaultLeaseHoldsAtGitLab(t *testing.T) {
	if *leaseProjects == 0 {
		t.Skip("give -projects")
	}
	synctest.Test(t, func(t *testing.T) {
		lab := forgetest.RandomGitLab(rand.New(rand.NewPCG(1, 0)), forgetest.Size{Users: 5000, Groups: *leaseGroups, Repos: *leaseProjects})
		lab.HourlyLimit = *leaseLimit
		lab.ApproveAllBut(20)
		for i := range lab.Projects {
			lab.Projects[i].CodeAccess = "enabled" // Any other costs no request.
		}
		serveHost(t, lab)
		tokenFile := filepath.Join(t.TempDir(), "token")
		require.NoError(t, os.WriteFile(tokenFile, []byte(forgetest.Token), 0o600))
		account, err := forge.NewAccount(tokenFile)
		require.NoError(t, err)
		org, err := forge.Open(forge.GitLab, largeHostURL+"/acme", account)
		require.NoError(t, err)
		host, err := forge.NewHost([]*forge.Org{org}, "")
		require.NoError(t, err)
		server := newLargeServer()
		spur, err := client.New(client.Config{Server: "http://127.0.0.1", Transport: forgetest.InMemory{Handler: server}})
		require.NoError(t, err)
		m, err := Open(t.Context(), Config{
			Client: spur, Orgs: []*forge.Org{org}, Data: t.TempDir(), IsService: true, MaxDelete: 10,
			Permissions: Permissions{Host: host, Every: api.DefaultPermissionsTTL / 6, TTL: api.DefaultPermissionsTTL},
			Log:         slog.New(slog.NewTextHandler(t.Output(), nil)),
		})
		require.NoError(t, err)
		ctx := m.jobs.ctx
		var running sync.WaitGroup
		running.Go(func() { m.copier.keepCopying(ctx) })
		running.Go(func() {
			for wait.Sleep(ctx, max(time.Minute, m.listingTime())) {
				_, _ = org.List(m.listings.Context(ctx)) // A refusal is counted below.
			}
		})
		running.Go(func() {
			for lab.HourlyLimit > 0 && wait.Sleep(ctx, hostLatency) {
				org.AwaitPoll(ctx)
				for range 4 {
					lab.CountGitRequest()
				}
			}
		})
		time.Sleep(*scaleFor)
		m.Close()
		running.Wait()
		t.Logf("%s; %d requests", server.describe(), lab.Spent["all"])
		require.Zero(t, server.longestLockout(), "the lease ended")
		require.Zero(t, lab.Limited)
	})
}
