package identity_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold/foldtest"
	"github.com/spur-search/spur/internal/cluster/catalog/state/identity"
	"github.com/spur-search/spur/internal/wire"
)

// joiners notes the users whom a Txn has held back, and stands for everyone with "all".
type joiners []string

func (j *joiners) HoldBack(_ string, _, joining []string, _ func(string) uint64, _ *wire.Result) {
	*j = append(*j, joining...)
}

func (j *joiners) HoldBackAll(string, []string, bool, *wire.Result) { *j = append(*j, "all") }

type fixture struct {
	*foldtest.Log
	t       *testing.T
	joiners joiners
}

func newFixture(t *testing.T) *fixture { return &fixture{Log: foldtest.New(t), t: t} }

func (f *fixture) change(do func(*identity.Txn) *api.Error) uint64 {
	return f.Apply(func(e *fold.Entry) { require.Nil(f.t, do(identity.NewTxn(e, &f.joiners))) })
}

func (f *fixture) setTeam(name string, members ...string) uint64 {
	return f.change(func(txn *identity.Txn) *api.Error {
		return txn.SetTeam(&wire.SetTeam{Name: name, Members: members}, nil, &wire.Result{})
	})
}

func (f *fixture) addToken(token *wire.AddToken) {
	token.ExpiresMs = foldtest.Now.Add(time.Hour).UnixMilli()
	f.change(func(txn *identity.Txn) *api.Error { return txn.AddToken(token) })
}

func (f *fixture) view() *identity.View {
	return new(identity.NewView(f.Rows(), f.Meta, time.Now(), nil))
}

func (f *fixture) accepts(hash string, at time.Time) bool {
	_, err := f.view().Authenticate(&wire.Credentials{TokenHash: []byte(hash)}, at)
	return err == nil
}

func TestARevocationEndsATokenAndItsSessions(t *testing.T) {
	f := newFixture(t)
	f.addToken(&wire.AddToken{Hash: []byte("token"), User: "ann"})
	f.addToken(&wire.AddToken{Hash: []byte("session"), User: "ann", Parent: []byte("token")})
	f.addToken(&wire.AddToken{Hash: []byte("other"), User: "ann"})
	require.True(t, f.accepts("session", foldtest.Now))
	f.change(func(txn *identity.Txn) *api.Error {
		txn.RevokeTokens(&wire.RevokeTokens{Hash: []byte("token")}, 0, &wire.Result{})
		return nil
	})
	require.False(t, f.accepts("token", foldtest.Now))
	require.False(t, f.accepts("session", foldtest.Now))
	require.True(t, f.accepts("other", foldtest.Now))
	require.False(t, f.accepts("other", foldtest.Now.Add(time.Hour)))
}

func TestATokenThatPushesReadsNothing(t *testing.T) {
	f := newFixture(t)
	f.addToken(&wire.AddToken{Hash: []byte("hook"), PushOwners: []string{"acme"}})
	require.False(t, f.accepts("hook", foldtest.Now))
}

func TestAUserOfTheHostIsAcceptedOnlyWhileOnTheRoster(t *testing.T) {
	f, user := newFixture(t), api.HostUserPrefix+"7"
	f.addToken(&wire.AddToken{Hash: []byte("token"), User: user})
	require.False(t, f.accepts("token", foldtest.Now))
	f.setTeam(api.RosterTeam, user)
	require.True(t, f.accepts("token", foldtest.Now))
	f.setTeam(api.RosterTeam)
	require.False(t, f.accepts("token", foldtest.Now))
}

func TestMembershipsCanBeReadAtEachEpochWhateverTheTeamsSize(t *testing.T) {
	for _, others := range []int{0, identity.MembersAtOnce + 1} {
		f := newFixture(t)
		var crowd []string
		for i := range others {
			crowd = append(crowd, fmt.Sprint("u", i))
		}
		isMember := map[uint64]bool{f.Meta.Epoch: false}
		for _, user := range []string{"ann", "bob", "ann"} {
			isMember[f.setTeam("eng", append(crowd, user)...)] = user == "ann"
		}
		for epoch, want := range isMember {
			teams, _ := f.view().TeamsOf("ann", epoch)
			require.Equal(t, want, slices.Contains(teams, "team:eng"), "epoch %d, with %d others", epoch, others)
		}
	}
}

func TestEmbargoesHearOfEachNewMemberAndOfNoRemoval(t *testing.T) {
	f := newFixture(t)
	f.setTeam("eng", "ann", "bob")
	f.setTeam("eng", "bob")
	f.setTeam("eng", "bob", "cy")
	require.Equal(t, joiners{"ann", "bob", "cy"}, f.joiners)
}
