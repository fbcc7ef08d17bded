package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/wire"
)

func TestANewQueryAtASnapshotUsesNoNameThatHasMovedSince(t *testing.T) {
	h := newHistory(t)
	h.write(&wire.Batch{}, setReaders("acme/api", "user:ann"), setReaders("acme/web", "user:ann", "user:bob"), setReaders("other/lib", "user:ann"))
	snapshot := h.Meta().Visible
	h.write(&wire.Batch{}, &wire.Command{Kind: &wire.Command_SetRepo{SetRepo: &wire.SetRepo{Name: "acme/api", NewName: new("corp/core")}}})
	expired := func(user, text string, newQuery bool) bool {
		q, err := query.Parse(text)
		require.NoError(t, err)
		h.view(func(v *View) {
			_, err = v.Search.Begin(&wire.BeginRequest{Credentials: &wire.Credentials{User: user}, Query: text, Snapshot: snapshot, NewQuery: newQuery}, q, dawn)
		})
		require.True(t, err == nil || api.HasCode(err, api.CodeSnapshotExpired), err)
		return err != nil
	}
	for _, text := range []string{"repo:corp/core", "x -repo:corp/core", "repo:acme/api", "org:corp", "org:acme"} {
		require.True(t, expired("ann", text, true), text)
		require.False(t, expired("ann", text, false), "a later page of %s means what its first did", text)
		require.False(t, expired("bob", text, true), "%s tells of a repository that bob can't read", text)
	}
	for _, text := range []string{"x", "repo:acme/web", "org:other", "repo:no/such"} {
		require.False(t, expired("ann", text, true), text)
	}
}
