package shard

import (
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/wire"
)

func TestOpsStagedBesideTheirContentAreClassifiedBeforeApply(t *testing.T) {
	w := newWorld(t, 1)
	s := w.shards[0]
	w.setWord(1, public)
	for round := range 50 {
		files := map[string]string{}
		for i := range 6 {
			files[fmt.Sprintf("r%d/f%d.go", round, i)] = fmt.Sprintln("alpha", round)
		}
		p := w.newPush(1, files)
		var staging sync.WaitGroup
		for i, op := range p.ops {
			ops, blobs := w.slice(p, []*wire.Op{op}, 0)
			if i != round%len(p.ops) {
				blobs = nil
			}
			staging.Go(func() {
				if err := s.Stage(t.Context(), p.Push, ops, blobs); err != nil {
					t.Error(err)
				}
			})
		}
		staging.Wait()
		require.Empty(t, s.staged[p.Seq].unclassified)
		w.apply(&wire.Update{Accepted: []*wire.Push{p.Push}, Published: []uint64{p.Seq}})
		require.Len(t, w.find(fmt.Sprintf("lang:go path:r%d/", round), admin), len(files))
	}
}
