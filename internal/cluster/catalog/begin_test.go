package catalog

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/hedge"
	"github.com/spur-search/spur/internal/cluster/catalog/catalogclient"
	"github.com/spur-search/spur/internal/cluster/catalog/follower"
	"github.com/spur-search/spur/internal/store/log"
	"github.com/spur-search/spur/internal/wire"
)

// witnessesTake is the time of a read, once a test has moved them away.
const witnessesTake = 4 * follower.SlowRead

// runFarFromWitnesses begins its test just after an entry, so that no other comes unless the test waits for it.
func runFarFromWitnesses(t *testing.T, test func(t *testing.T, leads, follows *member)) {
	run(t, 3, func(t *testing.T, c *cluster) {
		leads, follows := c.roles()
		time.Sleep(catalogclient.SeekEvery)
		c.witnessDelay.Store(int64(witnessesTake))
		require.Nil(t, leads.beginHastily().Provisional, "the witnesses aren't known to be far")
		for range follower.FarAfter {
			leads.beginHastily()
			follows.beginHastily()
		}
		awaitEntry(c)
		test(t, leads, follows)
	})
}

func awaitEntry(c *cluster) {
	for head := c.head(); c.head() == head; {
		time.Sleep(time.Millisecond)
	}
	time.Sleep(time.Millisecond) // All who can apply it have then done so.
}

func hastyRequest(who *wire.Credentials) *wire.BeginRequest {
	return &wire.BeginRequest{Credentials: who, Query: "needle", TakesProvisional: true}
}

func confirmationOf(first *wire.BeginResponse) *wire.BeginRequest {
	return &wire.BeginRequest{Credentials: admin, Query: "needle", Confirm: first.Provisional}
}

func (m *member) beginHastily() *wire.BeginResponse {
	resp, err := m.server.Load().Begin(m.t.Context(), hastyRequest(admin))
	require.NoError(m.t, err)
	return resp
}

func (m *member) confirm(first *wire.BeginResponse) *wire.BeginResponse {
	require.NotNil(m.t, first.Provisional)
	resp, err := m.server.Load().Begin(m.t.Context(), confirmationOf(first))
	require.NoError(m.t, err)
	return resp
}

func TestACatalogAnswersWhileItAsksFarWitnesses(t *testing.T) {
	runFarFromWitnesses(t, func(t *testing.T, leads, follows *member) {
		for _, pair := range [][2]*member{{leads, follows}, {follows, leads}} {
			asked, other := pair[0], pair[1]
			began := time.Now()
			first := asked.beginHastily()
			require.Zero(t, time.Since(began))
			require.True(t, asked.confirm(first).Confirms)
			require.Equal(t, witnessesTake, time.Since(began))
			require.True(t, other.confirm(first).Confirms)

			awaitEntry(leads.cluster)
			require.True(t, asked.confirm(first).Confirms, "that entry came after the search")
			require.Equal(t, leads.head(), other.confirm(first).Head, "another catalog can't know that")
		}
	})
}

func TestOtherAnswersWaitForTheWitnesses(t *testing.T) {
	runFarFromWitnesses(t, func(t *testing.T, _, follows *member) {
		require.Nil(t, follows.begin(admin, 0).Provisional, "its caller didn't ask for one")

		began := time.Now()
		_, err := follows.server.Load().Begin(t.Context(), hastyRequest(&wire.Credentials{TokenHash: []byte("unknown")}))
		require.Error(t, err)
		require.Equal(t, witnessesTake, time.Since(began))
	})
}

func TestACatalogThatKnowsItIsBehindDoesNotGuess(t *testing.T) {
	for _, callerKnows := range []bool{true, false} {
		runFarFromWitnesses(t, func(t *testing.T, _, follows *member) {
			follows.toFold.set(true)
			awaitEntry(follows.cluster)
			req := hastyRequest(admin)
			if callerKnows {
				req.Known = follows.head()
			} else {
				awaitEntry(follows.cluster)
				follows.beginHastily()
				time.Sleep(2 * witnessesTake) // It has heard of an entry that has yet to arrive.
			}
			head := follows.head()
			time.AfterFunc(2*witnessesTake, func() { follows.toFold.set(false) })
			resp, err := follows.server.Load().Begin(t.Context(), req)
			require.NoError(t, err)
			require.Nil(t, resp.Provisional)
			require.GreaterOrEqual(t, resp.Head, head)
		})
	}
}

// holdEntry returns once an entry that meets a condition has reached a member, which doesn't apply it until toFold opens.
func (m *member) holdEntry(meets func(*wire.Batch) bool) (*log.Entry, *wire.Batch) {
	for {
		m.toFold.set(true)
		awaitEntry(m.cluster)
		entry, batch := m.arriving.Load(), &wire.Batch{}
		require.NoError(m.t, batch.UnmarshalVT(entry.Payload))
		if meets(batch) {
			return entry, batch
		}
		m.toFold.set(false)
		synctest.Wait()
	}
}

func TestASearchBeginsAtTheEpochThatAnUnappliedEntryShows(t *testing.T) {
	run(t, 3, func(t *testing.T, c *cluster) {
		leads, follows := c.roles()
		c.report()
		c.push("o/r", "c1")
		synctest.Wait()
		require.Nil(t, follows.beginHastily().Provisional, "the witnesses are near, and it has nothing to apply")
		entry, batch := follows.holdEntry(func(b *wire.Batch) bool { return b.Visible > follows.server.Load().live.Load().state.Meta().Visible })

		began := time.Now()
		first := follows.beginHastily()
		require.Zero(t, time.Since(began))
		require.Equal(t, []uint64{entry.Epoch - 1, batch.Visible, batch.Visible}, []uint64{first.Head, first.View.ContentEpoch, first.View.AccessEpoch})

		time.AfterFunc(witnessesTake, func() { follows.toFold.set(false) })
		for _, second := range []*wire.BeginResponse{follows.confirm(first), leads.confirm(first)} {
			require.False(t, second.Confirms, "the guess lacks the rest of that entry")
			require.Equal(t, entry.Epoch, second.Head)
			require.True(t, proto.Equal(first.View, second.View))
		}
	})
}

// The witnesses hear of an entry only after it has arrived, so their read may end without it.
func TestAGuessIsConfirmedOnlyByTheEntryThatItAwaits(t *testing.T) {
	runFarFromWitnesses(t, func(t *testing.T, _, follows *member) {
		first := follows.beginHastily()
		first.Provisional.Awaited = first.Head + 1
		second := follows.confirm(first)
		require.False(t, second.Confirms)
		require.Equal(t, first.Head+1, second.Head)
	})
}

func TestATokenThatAnUnappliedEntryRevokesIsNotConfirmed(t *testing.T) {
	runFarFromWitnesses(t, func(t *testing.T, _, follows *member) {
		who := &wire.Credentials{TokenHash: []byte("a token's hash")}
		follows.submit(&wire.Command{Kind: &wire.Command_AddToken{AddToken: &wire.AddToken{Hash: who.TokenHash, User: "ada", ExpiresMs: time.Now().Add(time.Hour).UnixMilli()}}})
		awaitEntry(follows.cluster)
		follows.toFold.set(true)
		follows.submit(&wire.Command{Kind: &wire.Command_RevokeTokens{RevokeTokens: &wire.RevokeTokens{User: "ada"}}})

		first, err := follows.server.Load().Begin(t.Context(), hastyRequest(who))
		require.NoError(t, err)
		require.NotNil(t, first.Provisional)
		time.AfterFunc(2*witnessesTake, func() { follows.toFold.set(false) })
		_, err = follows.server.Load().Begin(t.Context(), &wire.BeginRequest{Credentials: who, Query: "needle", Confirm: first.Provisional})
		require.True(t, api.HasCode(err, api.CodeUnauthenticated), "%v", err)
	})
}

func TestACatalogThatGuessesWronglyWastesFewRounds(t *testing.T) {
	runFarFromWitnesses(t, func(t *testing.T, _, follows *member) {
		const searches = 1000
		wasted := 0
		for range searches {
			if first := follows.beginHastily(); first.Provisional != nil {
				first.Provisional.HeadHash++
				first.Provisional.Visible = 0
				require.False(t, follows.confirm(first).Confirms)
				wasted++
			}
		}
		require.InDelta(t, follower.SavedMisses+searches/hedge.CallsPerHedge, wasted, 1)
	})
}

func TestADeposedLeadersAnswerIsNeverConfirmed(t *testing.T) {
	runFarFromWitnesses(t, func(t *testing.T, deposed, follows *member) {
		// Its successor's first entry reaches it, and then it notices nothing, as if it were frozen.
		gates := []*gate{&deposed.fromClient, &deposed.toLog, &deposed.toFold}
		for _, g := range gates {
			g.set(true)
		}
		time.Sleep(3 * electionAfter)
		follows.submit(&wire.Command{Kind: &wire.Command_Accept{Accept: &wire.Accept{Name: "o/r", Commit: &wire.Commit{Id: "c1"}}}})
		answered := follows.head()

		stale := deposed.beginHastily()
		require.Less(t, stale.Head, answered)
		require.GreaterOrEqual(t, follows.confirm(stale).Head, answered)
		_, err := deposed.server.Load().Begin(t.Context(), confirmationOf(stale))
		require.True(t, api.HasCode(err, api.CodeUnavailable), "it can't reach the witnesses: %v", err)
		for _, g := range gates {
			g.set(false)
		}
		require.GreaterOrEqual(t, deposed.confirm(stale).Head, answered)
	})
}

func TestAnAnswerFromAnotherHistoryIsNotConfirmed(t *testing.T) {
	runFarFromWitnesses(t, func(t *testing.T, leads, follows *member) {
		forked, ahead := leads.beginHastily(), leads.beginHastily()
		forked.Provisional.HeadHash++
		ahead.Provisional.Head += 1000
		require.False(t, follows.confirm(forked).Confirms)
		require.False(t, leads.confirm(ahead).Confirms)
	})
}

func TestAnotherCatalogConfirmsWhenTheFirstDiesInBetween(t *testing.T) {
	runFarFromWitnesses(t, func(t *testing.T, _, follows *member) {
		follows.Client = catalogclient.NewFromStubs(follows.stubs, slices.Index(follows.members, follows))
		ctx, cancel := context.WithTimeout(t.Context(), 2*catalogclient.ConfirmationHedge)
		defer cancel()
		first, err := follows.Begin(ctx, hastyRequest(admin))
		require.NoError(t, err)
		require.NotNil(t, first.Provisional)
		follows.pause(true)
		second, err := follows.Begin(ctx, confirmationOf(first))
		require.NoError(t, err)
		require.True(t, second.Confirms)
	})
}

func TestPushesShareFewReadsOfFarWitnesses(t *testing.T) {
	runFarFromWitnesses(t, func(t *testing.T, _, follows *member) {
		const pushes = 80
		time.Sleep(follower.UnhurriedPace)
		before := follows.heads.Load()
		var reads sync.WaitGroup
		for i := range pushes {
			// Each must see a change that was answered a moment before it.
			if i == pushes/2 {
				follows.set(&wire.SetRepo{Name: "o/r"})
			}
			reads.Go(func() {
				began := time.Now()
				repo := follows.repo("o/r")
				assert.True(t, repo != nil || i < pushes/2)
				assert.LessOrEqual(t, time.Since(began), follower.UnhurriedPace+witnessesTake)
			})
			time.Sleep(time.Millisecond)
		}
		reads.Wait()
		// A few are the catalog's own.
		require.LessOrEqual(t, follows.heads.Load()-before, int64(pushes*time.Millisecond/follower.UnhurriedPace+4))

		reads.Go(func() { follows.repo("o/r") })
		time.Sleep(follower.SlowRead)
		began := time.Now()
		follows.confirm(follows.beginHastily())
		require.Equal(t, witnessesTake, time.Since(began), "a search doesn't wait with them")
		reads.Wait()
	})
}
