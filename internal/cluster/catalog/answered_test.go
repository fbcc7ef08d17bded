package catalog

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/store/log"
	"github.com/spur-search/spur/internal/store/log/memlog"
	"github.com/spur-search/spur/internal/store/objstore/memstore"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/tier"
)

// These tests put each answered write against each read, at a catalog that has yet to apply the write.

func tokenCommand(hash, user, parent string) *wire.Command {
	add := &wire.AddToken{Hash: []byte(hash), User: user, Parent: []byte(parent), ExpiresMs: time.Date(2200, 1, 1, 0, 0, 0, 0, time.UTC).UnixMilli()}
	return &wire.Command{Kind: &wire.Command_AddToken{AddToken: add}}
}

func revokeCommand(c *wire.RevokeTokens) *wire.Command {
	return &wire.Command{Kind: &wire.Command_RevokeTokens{RevokeTokens: c}}
}

func setCommand(c *wire.SetRepo) *wire.Command {
	return &wire.Command{Kind: &wire.Command_SetRepo{SetRepo: c}}
}

func teamCommand(members ...string) *wire.Command {
	return &wire.Command{Kind: &wire.Command_SetTeam{SetTeam: &wire.SetTeam{Name: "eng", Members: members}}}
}

func acceptCommand(c *wire.Accept) *wire.Command {
	return &wire.Command{Kind: &wire.Command_Accept{Accept: c}}
}

func readers(principals ...string) *wire.Readers { return &wire.Readers{Principals: principals} }

// answeredWrites are made to a cluster that has been through beforeWrites.
func answeredWrites() map[string]*wire.Command {
	return map[string]*wire.Command{
		"push":               acceptCommand(&wire.Accept{Name: "o/r", Repo: 1, PushNumber: 1, Commit: &wire.Commit{Id: "c2"}}),
		"repeat":             acceptCommand(&wire.Accept{Name: "o/r", Repo: 1, PushNumber: 1, Commit: &wire.Commit{Id: "c1"}, Repeat: true}),
		"push that creates":  acceptCommand(&wire.Accept{Name: "o/new", Commit: &wire.Commit{Id: "c1"}}),
		"PUT that creates":   setCommand(&wire.SetRepo{Name: "o/new", Create: true, Public: new(true)}),
		"grant":              setCommand(&wire.SetRepo{Name: "o/r", Readers: readers("team:eng", "user:bob")}),
		"removal":            setCommand(&wire.SetRepo{Name: "o/r", Readers: readers()}),
		"stars":              setCommand(&wire.SetRepo{Name: "o/r", Stars: new(uint32(5))}),
		"rename":             setCommand(&wire.SetRepo{Name: "o/r", NewName: new("o/new")}),
		"deletion":           {Kind: &wire.Command_DeleteRepo{DeleteRepo: &wire.DeleteRepo{Name: "o/r"}}},
		"joining a team":     teamCommand("ann", "bob"),
		"leaving a team":     teamCommand(),
		"new token":          tokenCommand("new", "ann", ""),
		"revocation":         revokeCommand(&wire.RevokeTokens{Hash: []byte("ann")}),
		"revocation by user": revokeCommand(&wire.RevokeTokens{User: "ann"}),
		"sign-out":           revokeCommand(&wire.RevokeTokens{Hash: []byte("session")}),
	}
}

// beforeWrites gives the cluster a repository, a team that reads it and some tokens. It returns a snapshot that has them.
func (c *cluster) beforeWrites() (snapshot uint64) {
	c.push("o/r", "c1")
	for _, cmd := range []*wire.Command{
		tokenCommand("ann", "ann", ""), tokenCommand("session", "ann", "ann"), tokenCommand("bob", "bob", ""),
		teamCommand("ann"), setCommand(&wire.SetRepo{Name: "o/r", Readers: readers("team:eng")}),
	} {
		c.submit(cmd)
	}
	return c.begin(admin, 0).View.ContentEpoch
}

// catalogRead says what one call shows. It leaves out all that changes without a write.
type catalogRead func(context.Context, *Server) (shown string, err error)

// everyRead returns the calls with which the API's reads begin. A search, a count and an export begin alike.
func everyRead(snapshot, written uint64) map[string]catalogRead {
	reads := map[string]catalogRead{
		"the read that begins a write": func(ctx context.Context, s *Server) (string, error) {
			resp, err := s.Begin(ctx, &wire.BeginRequest{})
			return fmt.Sprint(resp.GetHead() >= written), err
		},
		"team": func(ctx context.Context, s *Server) (string, error) {
			resp, err := s.GetTeam(ctx, &wire.GetTeamRequest{Name: "eng"})
			return fmt.Sprint(resp.GetTeam().GetMembers()), err
		},
		"tokens": func(ctx context.Context, s *Server) (string, error) {
			resp, err := s.ListTokens(ctx, &wire.ListTokensRequest{})
			return fmt.Sprint(len(resp.GetTokens())), err
		},
	}
	for _, token := range []string{"ann", "bob", "session", "new"} {
		who := &wire.Credentials{TokenHash: []byte(token)}
		for page, at := range map[string]uint64{"first page": 0, "later page": snapshot} {
			reads[page+" as "+token] = func(ctx context.Context, s *Server) (shown string, _ error) {
				resp, err := s.Begin(ctx, &wire.BeginRequest{Credentials: who, Query: "repo:o/r OR repo:o/new", Snapshot: at})
				for _, repo := range resp.GetNamed() {
					shown += repo.Name + " "
				}
				return shown, err
			}
		}
		reads["readable as "+token] = func(ctx context.Context, s *Server) (shown string, _ error) {
			resp, err := s.ListReadable(ctx, &wire.ListReadableRequest{Credentials: who, Limit: 10})
			for _, repo := range resp.GetRepos() {
				shown += repo.Name + " "
			}
			return shown, err
		}
		reads["file as "+token] = readRepo(who, "o/r")
	}
	reads["repository"], reads["new repository"] = readRepo(admin, "o/r"), readRepo(admin, "o/new")
	return reads
}

func readRepo(who *wire.Credentials, name string) catalogRead {
	return func(ctx context.Context, s *Server) (string, error) {
		resp, err := s.GetRepo(ctx, &wire.GetRepoRequest{Credentials: who, Name: name})
		repo := resp.GetRepo()
		return fmt.Sprint(repo.GetName(), repo.GetReaders(), repo.GetStars(), repo.GetAcknowledged().GetId()), err
	}
}

// checkReadsUntil begins every read, and only a moment later lets the member catch up. Each must show what it does afterwards.
func (m *member) checkReadsUntil(catchUp func(), snapshot, written uint64) {
	ctx, server := m.t.Context(), m.server.Load()
	caughtUp := make(chan struct{})
	var readers sync.WaitGroup
	for name, read := range everyRead(snapshot, written) {
		readers.Go(func() {
			got := fmt.Sprint(read(ctx, server))
			<-caughtUp
			assert.Equal(m.t, fmt.Sprint(read(ctx, server)), got, name)
		})
	}
	time.Sleep(50 * time.Millisecond)
	catchUp()
	assert.NoError(m.t, server.live.Load().follower.Reach(ctx, written))
	close(caughtUp)
	readers.Wait()
}

// The leader appends the write and can't apply it, as with a slow disk. A follower answers it.
// The clock is the real one, since a virtual one stands still while a goroutine waits for a mutex.
func TestALeaderWhoseFoldIsStalledHidesNoAnsweredWrite(t *testing.T) {
	tier.Integration(t)
	for name, write := range answeredWrites() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 2)
			c.report()
			c.beforeWrites()
			leads, _ := c.roles()
			r := leads.server.Load().live.Load()
			// Just after a heartbeat, the next entry is the write's.
			require.NoError(t, r.follower.Reach(t.Context(), r.state.Meta().Epoch+1))
			r.applyMu.Lock()
			resume := sync.OnceFunc(r.applyMu.Unlock)
			defer resume()
			written := c.submit(write).Epoch
			// A snapshot of this test may be gone by the time that a busy machine has got here.
			leads.checkReadsUntil(resume, 0, written)
		})
	}
}

func TestAReplicaThatHearsNothingHidesNoWriteThatAnotherAnswered(t *testing.T) {
	tier.Integration(t)
	for name := range answeredWrites() {
		for _, deaf := range []string{"leader", "follower"} {
			t.Run(name+"/"+deaf, func(t *testing.T) {
				run(t, 2, func(_ *testing.T, c *cluster) {
					c.report()
					snapshot := c.beforeWrites()
					m, follows := c.roles()
					if deaf == "follower" {
						m = follows
					}
					time.Sleep(heartbeat / 10)
					m.fromLog.set(true)
					written := c.submit(answeredWrites()[name]).Epoch
					m.checkReadsUntil(func() { m.fromLog.set(false) }, snapshot, written)
				})
			})
		}
	}
}

// The leader's machine is frozen with both of its clocks stopped, and a successor answers the write.
// Each has a virtual clock of its own, and the leader's stands still while it waits for a channel from outside.
func TestAThawedLeaderHidesNoWriteThatItsSuccessorAnswered(t *testing.T) {
	tier.Integration(t)
	for name, write := range answeredWrites() {
		t.Run(name, func(t *testing.T) {
			type news struct {
				entries []log.Entry
				written uint64
			}
			frozen, thawed := make(chan []log.Entry), make(chan news)
			var store *memstore.Store
			var successor sync.WaitGroup
			defer successor.Wait()
			defer close(frozen)
			successor.Go(func() {
				defer close(thawed)
				t.Run("successor", func(t *testing.T) {
					before := <-frozen
					require.NotEmpty(t, before)
					synctest.Test(t, func(t *testing.T) {
						etcd := memlog.New()
						appendAll(t, etcd, before)
						c := newClusterOn(t, 1, etcd, store)
						c.report()
						written := c.submit(write).Epoch
						thawed <- news{entriesAfter(t, etcd, uint64(len(before))), written}
					})
				})
			})
			run(t, 1, func(t *testing.T, c *cluster) {
				c.report()
				m, snapshot := c.members[0], c.beforeWrites()
				time.Sleep(heartbeat / 10)
				m.fromLog.set(true)
				store = c.copyOfStore()
				frozen <- entriesAfter(t, c.log, 0)
				later := <-thawed
				require.NotEmpty(t, later.entries)
				appendAll(t, c.log, later.entries)
				m.checkReadsUntil(func() { m.fromLog.set(false) }, snapshot, later.written)
			})
		})
	}
}

func entriesAfter(t *testing.T, l log.Log, epoch uint64) []log.Entry {
	entries, err := l.Read(t.Context(), epoch+1)
	require.NoError(t, err)
	return entries
}

func appendAll(t *testing.T, l log.Log, entries []log.Entry) {
	for _, entry := range entries {
		_, err := l.Append(t.Context(), log.Position{Epoch: entry.Epoch - 1, Hash: entry.Parent}, entry.Payload, nil)
		require.NoError(t, err)
	}
}
