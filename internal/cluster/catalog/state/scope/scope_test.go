package scope_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/wire"
)

var dawn = time.Unix(1e9, 0)

// history is a catalog whose entries are visible at once.
type history struct {
	*state.State
	t testing.TB
}

func newHistory(t testing.TB) *history {
	s, err := state.Open(vfs.NewMem(), "catalog")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, s.Close()) })
	h := &history{State: s, t: t}
	h.write()
	return h
}

// write applies an entry of commands that must all succeed, and returns its epoch.
func (h *history) write(commands ...*wire.Command) uint64 {
	epoch := h.Meta().Epoch + 1
	for i, cmd := range commands {
		cmd.Id = fmt.Append(nil, epoch, i)
	}
	batch := &wire.Batch{Format: state.Format, TimeMs: dawn.UnixMilli(), Visible: epoch, Commands: commands}
	if epoch == 1 {
		batch.Cluster = &wire.Cluster{Id: "example", Shards: 16, Replicas: 1}
	}
	payload, err := batch.MarshalVT()
	require.NoError(h.t, err)
	results, err := h.Apply(h.Position().Next(payload), func(stamp time.Time) time.Time { return stamp })
	require.NoError(h.t, err)
	for _, result := range results {
		require.Nil(h.t, result.Refusal)
	}
	return epoch
}

func (h *history) begin(user, text string, snapshot uint64) (resp *wire.BeginResponse, err error) {
	q, err := query.Parse(text)
	require.NoError(h.t, err)
	err = h.Read(func(v *state.View) error {
		resp, err = v.Search.Begin(&wire.BeginRequest{Credentials: &wire.Credentials{User: user}, Snapshot: snapshot}, q, dawn)
		return err
	})
	return resp, err
}

func setReaders(name string, principals ...string) *wire.Command {
	return &wire.Command{Kind: &wire.Command_SetRepo{SetRepo: &wire.SetRepo{Name: name, Create: true, Readers: &wire.Readers{Principals: principals}}}}
}

func TestACallerSeesARepositoryOnlyIfTheyCouldReadItAtTheSnapshotAndStillCan(t *testing.T) {
	h := newHistory(t)
	snapshot := h.write(setReaders("o/r", "user:stays", "user:leaves"))
	h.write(setReaders("o/r", "user:stays", "user:joins"))
	for user, sees := range map[string]bool{"stays": true, "leaves": false, "joins": false, "stranger": false} {
		begun, err := h.begin(user, "repo:o/r", snapshot)
		require.NoError(t, err)
		require.Equal(t, sees, len(begun.Named) == 1, user)
	}
}

func TestAHiddenNameIsAnsweredAsAnAbsentOne(t *testing.T) {
	h := newHistory(t)
	h.write(setReaders("hidden/r", "user:bob"))
	answer := func(text string) string {
		begun, err := h.begin("ann", text, 0)
		require.NoError(t, err)
		return fmt.Sprint(begun.Absent, begun.Named, begun.Scoped, begun.Shards)
	}
	require.Equal(t, answer("repo:absent/r"), answer("repo:hidden/r"))
	require.Equal(t, answer("org:absent"), answer("org:hidden"))
}

func TestASnapshotThatDoesNotExistYetIsRefused(t *testing.T) {
	h := newHistory(t)
	_, err := h.begin("ann", "needle", h.write()+1)
	require.True(t, api.HasCode(err, api.CodeSnapshotExpired), err)
}
