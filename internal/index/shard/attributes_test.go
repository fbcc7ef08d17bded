package shard

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/search/linguist"
	"github.com/spur-search/spur/internal/wire"
)

// The second push brings no content, removes the blob's only location, and holds no horizon back.
// Between any two steps, the replica collects all that it may.
func TestAChangeOfAttributesFindsItsContentInAnyOrder(t *testing.T) {
	t.Parallel()
	const stage, remove, add, publishFirst, publishSecond, publishBoth, restart = "stage", "remove", "add", "first", "second", "both", "restart"
	for _, order := range [][]string{
		{stage, publishFirst, remove, add, publishSecond},
		{stage, publishFirst, add, remove, restart, publishSecond},
		{stage, remove, add, publishBoth},
		{remove, add, stage, publishBoth},
		{add, stage, publishFirst, remove, publishSecond},
		{add, remove, stage, restart, publishBoth},
		{add, remove, stage, publishFirst, restart, publishSecond, restart},
	} {
		t.Run(fmt.Sprint(order), func(t *testing.T) {
			w := newWorld(t, 1)
			w.setWord(1, public)
			file := map[string]string{"notes.txt": "def alpha():\n    pass\n"}
			first := w.newPush(1, file)
			w.attributes = func() linguist.Attributes { return linguist.PackAttributes(api.Attributes{Language: "python"}) }
			second := w.newPush(1, file)
			second.sent = nil
			w.apply(&wire.Update{Accepted: []*wire.Push{first.Push, second.Push}})
			steps := map[string]func(){
				stage:         func() { w.stage(first, first.ops) },
				remove:        func() { w.stage(second, second.ops[:1]) },
				add:           func() { w.stage(second, second.ops[1:]) },
				publishFirst:  func() { w.apply(&wire.Update{Published: []uint64{first.Seq}}) },
				publishSecond: func() { w.apply(&wire.Update{Published: []uint64{second.Seq}}) },
				publishBoth:   func() { w.apply(&wire.Update{Published: []uint64{first.Seq, second.Seq}}) },
				restart: func() {
					w.shards[0] = w.open(w.checkpoint(w.shards[0]))
					w.settle(w.shards[0])
					w.catchUp(w.shards[0], 0)
				},
			}
			for _, step := range order {
				steps[step]()
				w.expire()
				w.settle(w.shards[0])
			}
			require.Equal(t, []string{"1:notes.txt"}, w.find("alpha", admin))
			require.Equal(t, []string{"1:notes.txt"}, w.find("symbol:alpha lang:python", admin))
		})
	}
}
