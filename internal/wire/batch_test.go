package wire

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestABatchsVisibleEpochIsFoundPastItsCommands(t *testing.T) {
	for _, visible := range []uint64{0, 1, 1 << 40} {
		batch := &Batch{Leader: "a", Commands: []*Command{{Id: []byte{7 << 3, 9}}}, Publish: []uint64{7}, Visible: visible, ElapsedUs: 5}
		encoded, err := batch.MarshalVT()
		require.NoError(t, err)
		require.Equal(t, visible, VisibleOfBatch(encoded))
		require.Zero(t, VisibleOfBatch(encoded[:2]))
	}
}
