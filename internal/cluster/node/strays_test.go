package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/index/shard"
	"github.com/spur-search/spur/internal/wire"
)

func TestAMovedShardsFolderIsKeptIfItMayHaveALastCopy(t *testing.T) {
	whole := &shard.Contents{Position: shard.Position{Epoch: 5}}
	for name, test := range map[string]struct {
		contents *shard.Contents
		log      *wire.GetCheckpointsResponse
		kept     bool
	}{
		"it is past the last loss":        {whole, &wire.GetCheckpointsResponse{LastLoss: 4}, false},
		"it is from before a loss":        {whole, &wire.GetCheckpointsResponse{LastLoss: 6}, true},
		"it is past a loss that lasts":    {whole, &wire.GetCheckpointsResponse{LastLoss: 4, AnyDamaged: true}, true},
		"no manifest, and all is well":    {nil, &wire.GetCheckpointsResponse{LastLoss: 6}, false},
		"no manifest, during a repair":    {nil, &wire.GetCheckpointsResponse{Renewal: &wire.Renewal{Through: 1}}, true},
		"no manifest, while data is lost": {nil, &wire.GetCheckpointsResponse{LastLoss: 6, AnyDamaged: true}, true},
	} {
		require.Equal(t, test.kept, mayHaveLastCopy(test.contents, test.log), name)
	}
}
