package node

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/wire"
)

func TestAProcessSaysThatItHasStartedUntilTheLeaderHasHeardItOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		started := &wire.NodeReport{Node: &wire.Node{Name: "a"}}
		var carried [][]*wire.NodeReport
		newFeeders(nil).discover(ctx, started, func(_ context.Context, question *wire.Reports) (*wire.Feeders, error) {
			carried = append(carried, question.List)
			switch len(carried) {
			case 1:
				return nil, errors.New("there is no leader")
			case 3:
				cancel()
			}
			return &wire.Feeders{}, nil
		})
		require.Equal(t, [][]*wire.NodeReport{{started}, {started}, nil}, carried)
	})
}
