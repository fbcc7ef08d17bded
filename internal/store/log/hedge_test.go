package log

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

func TestALargeWriteIsRepeatedLessOften(t *testing.T) {
	writeOf := func(bytes int) *pb.TxnRequest {
		return &pb.TxnRequest{Success: []*pb.RequestOp{put(entryKey(1), make([]byte, bytes))}}
	}
	require.Equal(t, writeHedge, hedgeOf(writeOf(64<<10)), "a usual entry soon gets past a silent member")
	require.Less(t, hedgeOf(writeOf(MaxPayload+MaxAnchor)), callLimit/2, "and the largest has time to")
	const mostBytesPerSecond = 3 << 19
	for bytes := 1 << 10; bytes <= MaxPayload+MaxAnchor; bytes += 50 << 10 {
		require.Less(t, float64(bytes)/hedgeOf(writeOf(bytes)).Seconds(), float64(mostBytesPerSecond), "the copies of %d bytes", bytes)
	}
}
