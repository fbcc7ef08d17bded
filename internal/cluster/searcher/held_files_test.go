package searcher

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/wire"
)

func TestAPageHoldsOnlyAPieceOfTheFilesOfManyProcesses(t *testing.T) {
	var shards []uint32
	var scans []*wire.SearchResponse
	for shard := range uint32(100) {
		hit := &wire.Hit{Key: []byte{byte(shard)}, File: &wire.File{Blob: make([]byte, pieceBytes/4)}}
		shards, scans = append(shards, shard), append(scans, &wire.SearchResponse{Answered: []uint32{shard}, Hits: []*wire.Hit{hit}})
	}
	f := newFrontier(len(shards), shards, nil)
	f.take(&wire.SearchRequest{}, scans)
	held := 0
	for _, hit := range f.hits {
		held += hit.File.SizeVT()
	}
	require.NotNil(t, f.hits[0].File)
	require.Less(t, held, 2*pieceBytes)
}
