package catalog

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/catalog/catalogclient"
	"github.com/spur-search/spur/internal/cluster/catalog/follower"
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

func TestTheLeaderAnswersWhileItAsksFarWitnesses(t *testing.T) {
	runFarFromWitnesses(t, func(t *testing.T, leads, follows *member) {
		began := time.Now()
		first := leads.beginHastily()
		require.Zero(t, time.Since(began))
		require.True(t, leads.confirm(first).Confirms)
		require.Equal(t, witnessesTake, time.Since(began))
		require.True(t, follows.confirm(first).Confirms)

		awaitEntry(leads.cluster)
		require.True(t, leads.confirm(first).Confirms, "that entry came after the search")
		require.Equal(t, leads.head(), follows.confirm(first).Head, "a follower can't know that")
	})
}

func TestOtherAnswersWaitForTheWitnesses(t *testing.T) {
	runFarFromWitnesses(t, func(t *testing.T, leads, follows *member) {
		require.Nil(t, leads.begin(admin, 0).Provisional, "its caller didn't ask for one")
		require.Nil(t, follows.beginHastily().Provisional)

		began := time.Now()
		_, err := leads.server.Load().Begin(t.Context(), hastyRequest(&wire.Credentials{TokenHash: []byte("unknown")}))
		require.Error(t, err)
		require.Equal(t, witnessesTake, time.Since(began))

		leads.fromLog.set(true)
		awaitEntry(leads.cluster)
		head := leads.head()
		time.AfterFunc(witnessesTake, func() { leads.fromLog.set(false) })
		behind := leads.beginHastily()
		require.Nil(t, behind.Provisional, "the leader had yet to apply its own entry")
		require.GreaterOrEqual(t, behind.Head, head)
	})
}

func TestADeposedLeadersAnswerIsNeverConfirmed(t *testing.T) {
	runFarFromWitnesses(t, func(t *testing.T, deposed, follows *member) {
		deposed.pause(true)
		time.Sleep(3 * electionAfter)
		follows.submit(&wire.Command{Kind: &wire.Command_Accept{Accept: &wire.Accept{Name: "o/r", Commit: &wire.Commit{Id: "c1"}}}})
		answered := follows.head()

		// It has noticed nothing, as if it had been frozen.
		r, err := deposed.server.Load().replica()
		require.NoError(t, err)
		r.follower.SetWitnessesAreFar(true)
		r.appender.proposed.Store(0)
		stale := deposed.beginHastily()
		require.Less(t, stale.Head, answered)
		require.GreaterOrEqual(t, follows.confirm(stale).Head, answered)
		_, err = deposed.server.Load().Begin(t.Context(), confirmationOf(stale))
		require.True(t, api.HasCode(err, api.CodeUnavailable), "it can't reach the witnesses: %v", err)
		deposed.pause(false)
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
		require.Nil(t, leads.beginHastily().Provisional, "a search has just wasted a round")
	})
}

func TestAFollowerConfirmsWhenTheLeaderDiesInBetween(t *testing.T) {
	runFarFromWitnesses(t, func(t *testing.T, leads, _ *member) {
		ctx, cancel := context.WithTimeout(t.Context(), 2*catalogclient.ConfirmationHedge)
		defer cancel()
		first, err := leads.Begin(ctx, hastyRequest(admin))
		require.NoError(t, err)
		require.NotNil(t, first.Provisional)
		leads.pause(true)
		second, err := leads.Begin(ctx, confirmationOf(first))
		require.NoError(t, err)
		require.True(t, second.Confirms)
	})
}
