package state

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/wire"
)

func TestFormerNamesAreListedInPages(t *testing.T) {
	h := newHistory(t)
	var commands []*wire.Command
	var want []string
	for i := range fold.MaxListed + 1 {
		name := fmt.Sprintf("o/r%04d", i)
		want = append(want, name)
		commands = append(commands,
			&wire.Command{Kind: &wire.Command_SetRepo{SetRepo: &wire.SetRepo{Name: name, Create: true, Source: new("somewhere")}}},
			&wire.Command{Kind: &wire.Command_DeleteRepo{DeleteRepo: &wire.DeleteRepo{Name: name}}})
	}
	h.write(&wire.Batch{}, commands...)
	h.forgetThePast()
	var got []string
	h.view(func(v *View) {
		first := v.Repos.ListFormerNames(&wire.ListFormerNamesRequest{})
		second := v.Repos.ListFormerNames(&wire.ListFormerNamesRequest{After: first.Last})
		require.Empty(t, second.Last)
		for _, former := range append(first.Names, second.Names...) {
			got = append(got, former.Name)
		}
	})
	require.Equal(t, want, got)
}
