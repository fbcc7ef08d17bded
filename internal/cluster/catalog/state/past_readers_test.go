package state

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/wire"
)

func TestPushesKeepNoCopiesOfARepositorysReaders(t *testing.T) {
	const pushes = 10
	var readers []string
	for i := range 10_000 {
		readers = append(readers, fmt.Sprint("user:u", i))
	}
	h := newHistory(t)
	h.write(&wire.Batch{}, setReaders("o/r", readers...))
	h.publish(h.push("o/r", "first", 0))
	snapshot := h.Meta().Epoch
	for i := range pushes {
		h.publish(h.push("o/r", fmt.Sprint("c", i), 0))
	}
	kept := 0
	require.NoError(t, h.Read(func(v *View) error {
		for _, value := range v.rows.Under(rows.In(rows.TableHistory)) {
			kept += len(value)
		}
		return nil
	}))
	require.Less(t, kept, pushes<<10)
	require.Len(t, h.repo("o/r").Readers, len(readers))
	require.Equal(t, "first -", h.sees(snapshot, "u7", "stranger"))
}
