package catalogclient

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/spur-search/spur/internal/wire"
)

func TestAnswerThatPredatesAListedChangeIsNotRemembered(t *testing.T) {
	n := newNames()
	n.advance(0, &wire.BeginResponse{Leader: "l", Head: 5})
	late := &wire.DescribeResponse{Leader: "l", Head: 5, Repos: []*wire.RepoName{{Id: 1, Since: 2, Word: 1}}}
	n.advance(5, &wire.BeginResponse{Leader: "l", Head: 6, ListsChanges: true, Changed: []uint32{1}})
	n.remember(late)
	require.Zero(t, n.byID.count())
}

func TestNamesAreForgottenWhenChangesCannotBeListed(t *testing.T) {
	for name, begin := range map[string]*wire.BeginResponse{
		"idle too long":  {Leader: "l", Head: 9},
		"rolled back":    {Leader: "l", Head: 4},
		"another leader": {Leader: "other", Head: 5, ListsChanges: true},
	} {
		n := newNames()
		n.advance(0, &wire.BeginResponse{Leader: "l", Head: 5})
		n.remember(&wire.DescribeResponse{Leader: "l", Head: 5, Repos: []*wire.RepoName{{Id: 1, Since: 2, Word: 1}}})
		require.Equal(t, 1, n.byID.count())
		n.advance(5, begin)
		require.Zero(t, n.byID.count(), name)
	}
}

// beginNoter is a leader that keeps the last request to begin.
type beginNoter struct {
	wire.CatalogClient
	got *wire.BeginRequest
}

func (n *beginNoter) Begin(_ context.Context, req *wire.BeginRequest, _ ...grpc.CallOption) (*wire.BeginResponse, error) {
	n.got = req
	return &wire.BeginResponse{Confirms: true}, nil
}

func TestBeginPassesOnAWishForASnapshotBeforeRefilings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		catalog := new(beginNoter)
		_, err := NewFromStubs([]wire.CatalogClient{catalog}, 0).Begin(t.Context(), &wire.BeginRequest{BeforeRefilings: true})
		require.NoError(t, err)
		require.True(t, catalog.got.BeforeRefilings)
	})
}
