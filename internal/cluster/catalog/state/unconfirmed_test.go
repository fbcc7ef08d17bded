package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/wire"
)

func TestAnUnconfirmedRepositoryGainsItsReadersWhenItIsConfirmed(t *testing.T) {
	for _, grant := range []*wire.Command{setPublic("o/r"), setReaders("o/r", "user:ann")} {
		h := openAt(t, t.TempDir())
		push := func(id string, unconfirmed bool) {
			before := h.repo("o/r")
			h.write(&wire.Batch{}, &wire.Command{Kind: &wire.Command_Accept{Accept: &wire.Accept{
				Name: "o/r", Repo: before.GetId(), PushNumber: before.GetAcknowledged().GetNumber(), Commit: &wire.Commit{Id: id}, Unconfirmed: unconfirmed,
			}}})
		}
		confirm := func(commit string) *wire.Result {
			cmd := &wire.Command{Id: []byte(commit), Kind: &wire.Command_SetRepo{SetRepo: &wire.SetRepo{Name: "o/r", Confirm: commit}}}
			batch := &wire.Batch{Format: Format, TimeMs: dawn.UnixMilli(), Commands: []*wire.Command{cmd}}
			results, err := h.Apply(h.Position().Next(encoded(batch)), func(stamp time.Time) time.Time { return stamp })
			require.NoError(t, err)
			return results[commit]
		}
		h.write(&wire.Batch{Cluster: &wire.Cluster{Id: "example", Shards: 1, Replicas: 1}})
		push("unpushed", true)
		closed := h.repo("o/r").Word
		h.write(&wire.Batch{}, grant)
		push("listed", false)
		require.Equal(t, api.CodeChanged, confirm("unpushed").Refusal.GetCode())
		require.Equal(t, closed, h.repo("o/r").Word)

		require.EqualValues(t, 2, confirm("listed").PushNumber, "its readers wait until the unpushed commit is replaced")
		opened := h.repo("o/r").Word
		require.NotEqual(t, closed, opened)

		push("late", true)
		require.False(t, h.repo("o/r").Unconfirmed, "no push takes a repository from its readers")
		require.Equal(t, opened, h.repo("o/r").Word)
	}
}
