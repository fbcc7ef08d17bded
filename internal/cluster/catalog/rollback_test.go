package catalog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/tier"
)

// join puts shard processes on the map.
func (c *cluster) join(addresses ...string) {
	reports := &wire.Reports{}
	for _, address := range addresses {
		reports.List = append(reports.List, &wire.NodeReport{Node: &wire.Node{Name: address, Machine: address, Address: address}})
	}
	_, err := c.Report(c.t.Context(), reports)
	require.NoError(c.t, err)
	time.Sleep(time.Second)
}

// refusals returns the error of each kind of read that is open to others than the admin.
func (m *member) refusals(who *wire.Credentials) []error {
	server, ctx := m.server.Load(), m.t.Context()
	_, search := server.Begin(ctx, &wire.BeginRequest{Credentials: who, Query: "needle"})
	_, identify := server.Begin(ctx, &wire.BeginRequest{Credentials: who})
	_, get := server.GetRepo(ctx, &wire.GetRepoRequest{Credentials: who, Name: "o/a"})
	_, list := server.ListReadable(ctx, &wire.ListReadableRequest{Credentials: who, Limit: 1})
	return []error{search, identify, get, list}
}

func TestACatalogThatStartsLetsOnlyTheAdminReadUntilTheShardProcessesHaveHadTheirSay(t *testing.T) {
	tier.Integration(t)
	answered := make([]error, 4)
	refused := []error{errUnconfirmed, errUnconfirmed, errUnconfirmed, errUnconfirmed}
	ada, stranger := &wire.Credentials{User: "ada"}, &wire.Credentials{}
	restartWithSilent := func(t *testing.T, test func(*cluster, *member)) {
		run(t, 1, func(t *testing.T, c *cluster) {
			c.join("first", "second")
			pusher := &wire.Credentials{TokenHash: []byte("pusher")}
			c.submit(&wire.Command{Kind: &wire.Command_AddToken{AddToken: &wire.AddToken{
				Hash: pusher.TokenHash, User: "ci", PushOwners: []string{"o"}, ExpiresMs: time.Now().Add(time.Hour).UnixMilli(),
			}}})
			c.silent.Store("first", true)
			c.silent.Store("second", true)
			require.NoError(t, c.restart())
			time.Sleep(20 * time.Second)
			only := c.members[0]
			require.Equal(t, refused, only.refusals(ada))
			require.Equal(t, refused, only.refusals(stranger))
			require.Equal(t, answered, only.refusals(admin))
			require.Equal(t, []error{errUnconfirmed, nil, errUnconfirmed, errUnconfirmed}, only.refusals(pusher))
			// A token that the log lacks may be good, so it isn't called unknown. Nor does it fail the check of others.
			newer := &wire.Credentials{TokenHash: []byte("newer")}
			require.Equal(t, refused, only.refusals(newer))
			found, err := only.server.Load().Identify(t.Context(), &wire.IdentifyRequest{TokenHashes: [][]byte{newer.TokenHash, pusher.TokenHash}})
			require.NoError(t, err)
			require.True(t, found.Owners[0].Unsure)
			require.True(t, found.Owners[1].Live)
			require.NoError(t, c.pushInto(c.store, "o/a"))
			test(c, only)
		})
	}
	t.Run("all come back", func(t *testing.T) {
		restartWithSilent(t, func(c *cluster, only *member) {
			c.silent.Clear()
			time.Sleep(2 * confirmPause)
			require.Equal(c.t, answered, only.refusals(ada))
		})
	})
	t.Run("one stays dead", func(t *testing.T) {
		restartWithSilent(t, func(c *cluster, only *member) {
			c.silent.Delete("first")
			time.Sleep(objectionTime - confirmPause)
			require.Equal(c.t, refused, only.refusals(ada))
			time.Sleep(3 * confirmPause)
			require.Equal(c.t, answered, only.refusals(ada))
		})
	})
	t.Run("one objects, and dies before it can report", func(t *testing.T) {
		restartWithSilent(t, func(c *cluster, only *member) {
			c.objecting.Store("second", true)
			c.silent.Clear()
			time.Sleep(2 * confirmPause)
			c.silent.Store("second", true)
			time.Sleep(time.Minute)
			require.Equal(c.t, refused, only.refusals(ada))
		})
	})
	t.Run("one objects late, while the log takes no write", func(t *testing.T) {
		restartWithSilent(t, func(c *cluster, only *member) {
			c.silent.Delete("first")
			time.Sleep(2 * objectionTime)
			require.Equal(c.t, answered, only.refusals(ada))

			c.logFull.Store(true)
			c.objecting.Store("second", true)
			c.silent.Clear()
			lost := &wire.ReportLostEntry{Epoch: c.head() + 1000, Hash: 1}
			_, err := c.Submit(c.t.Context(), &wire.Command{Kind: &wire.Command_ReportLostEntry{ReportLostEntry: lost}})
			require.Error(c.t, err)
			require.Equal(c.t, refused, only.refusals(ada))
		})
	})
	t.Run("both are replaced", func(t *testing.T) {
		restartWithSilent(t, func(c *cluster, only *member) {
			c.join("third")
			time.Sleep(peerTimeout + objectionTime)
			require.Equal(c.t, answered, only.refusals(ada))
		})
	})
}

func TestAPushTokenWaitsAMomentForAnObjectionAndObeysOne(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		c.join("only")
		begin := c.newPusher()
		c.silent.Store("only", true)
		require.NoError(t, c.members[0].stop())
		c.members[0].start()
		time.Sleep(objectionTime - confirmPause)
		require.Equal(t, errUnconfirmed, begin())
		time.Sleep(2 * objectionTime)
		require.NoError(t, begin())

		c.objecting.Store("only", true)
		c.silent.Clear()
		time.Sleep(2 * confirmPause)
		require.Equal(t, errUnconfirmed, begin())
	})
}

// newPusher returns the call with which a gateway checks a new push token.
func (c *cluster) newPusher() (begin func() error) {
	pusher := &wire.Credentials{TokenHash: []byte("pusher")}
	c.submit(&wire.Command{Kind: &wire.Command_AddToken{AddToken: &wire.AddToken{
		Hash: pusher.TokenHash, User: "ci", PushOwners: []string{"o"}, ExpiresMs: time.Now().Add(time.Hour).UnixMilli(),
	}}})
	return func() error {
		_, err := c.members[0].server.Load().Begin(c.t.Context(), &wire.BeginRequest{Credentials: pusher})
		return err
	}
}

func TestOnACopyOfTheStoreTokensWaitForAllMachinesButOne(t *testing.T) {
	tier.Integration(t)
	for name, endWait := range map[string]func(*cluster){
		"a second returns": func(c *cluster) { c.silent.Delete("second") },
		"a second is drained": func(c *cluster) {
			c.submit(&wire.Command{Kind: &wire.Command_Drain{Drain: &wire.Drain{Machine: "second", Draining: true}}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, 1, func(t *testing.T, c *cluster) {
				all := []string{"first", "second", "third"}
				c.join(all...)
				push := c.newPusher()
				read := func() error { return c.members[0].refusals(&wire.Credentials{User: "ada"})[0] }
				restartWithNoShard := func() {
					for _, name := range all {
						c.silent.Store(name, true)
					}
					c.members[0].start()
					time.Sleep(2 * markerEvery)
				}
				time.Sleep(5 * archiveEvery)
				require.NoError(t, c.members[0].stop())
				c.store = c.copyOfStore()
				restartWithNoShard()
				require.Equal(t, errUnconfirmed, push())
				require.NoError(t, c.pushInto(c.store, "o/by-the-admin"))

				require.NoError(t, c.members[0].stop())
				restartWithNoShard()
				require.Equal(t, errUnconfirmed, push(), "the copy now has a marker of its own")
				c.silent.Delete("first")
				time.Sleep(time.Minute)
				require.Equal(t, []error{errUnconfirmed, errUnconfirmed}, []error{push(), read()})

				endWait(c)
				time.Sleep(3 * confirmPause)
				require.Equal(t, []error{nil, nil}, []error{push(), read()})

				time.Sleep(2 * markerEvery)
				require.NoError(t, c.members[0].stop())
				restartWithNoShard()
				require.NoError(t, push(), "a push needs no shard again")
			})
		})
	}
}
