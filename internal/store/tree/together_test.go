package tree_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/store/objstore/memstore"
	"github.com/spur-search/spur/internal/store/tree"
	"github.com/spur-search/spur/internal/wire"
)

func TestRunsThatShareAnObjectAreReadOnceAndDamageCostsOnlyOne(t *testing.T) {
	const repos, bad = 50, 7
	objects := &meteredStore{Store: memstore.New()}
	trees := tree.NewStore(objects, 1<<20)
	var runs []*tree.Encoded
	for i := range repos {
		var changes tree.Changes
		require.NoError(t, changes.Add(tree.Entry{Path: fmt.Append(nil, "file", i)}))
		_, err := trees.Open(nil).Apply(t.Context(), &changes, func(run *tree.Encoded) error {
			runs = append(runs, run)
			return nil
		})
		require.NoError(t, err)
	}
	refs, err := trees.Write(t.Context(), "c", 1, runs)
	require.NoError(t, err)
	unreadable := func() (damaged []int) {
		together := trees.ReadTogether(t.Context(), refs, 8)
		for i, ref := range refs {
			for file, err := range together.Open([]*wire.Run{ref}).Scan(t.Context()) {
				if objstore.IsDamage(err) {
					damaged = append(damaged, i)
					break
				}
				require.NoError(t, err)
				require.Equal(t, fmt.Sprint("file", i), string(file.Path))
			}
		}
		return damaged
	}
	require.Empty(t, unreadable())
	require.EqualValues(t, 1, objects.gets.Load())

	stored, err := objects.Get(t.Context(), refs[0].Object, 0, -1)
	require.NoError(t, err)
	flipped := slices.Clone(stored)
	flipped[refs[bad].Offset] ^= 1
	objects.Plant(refs[0].Object, flipped)
	require.Equal(t, []int{bad}, unreadable())
	objects.Plant(refs[0].Object, stored[:len(stored)-1])
	require.Equal(t, []int{repos - 1}, unreadable())
}
