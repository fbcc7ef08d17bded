package state

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/cluster/catalog/state/pushqueue"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/tier"
)

// Pushes keep some runs of the commit before, and are published or dropped at random. The first
// are accepted in format 2, which holds each run once for every commit.
func TestATreeObjectIsHeldForAsLongAsACommitNamesIt(t *testing.T) {
	tier.Integration(t)
	for seed := range uint64(20) {
		h, random := openAt(t, t.TempDir()), rand.New(rand.NewPCG(seed, 0))
		format := uint32(2)
		write := func(batch *wire.Batch, commands ...*wire.Command) {
			batch.Format, batch.TimeMs, batch.Visible, batch.Commands = format, dawn.UnixMilli(), h.Meta().Epoch+1, commands
			batch.SnapshotHorizon, batch.ObjectHorizon = batch.Visible, batch.Visible-1
			for _, cmd := range commands {
				cmd.Id = fmt.Append(nil, batch.Visible)
			}
			h.apply(h.Position().Next(encoded(batch)))
		}
		write(&wire.Batch{Cluster: &wire.Cluster{Id: "example", Shards: 1}})
		var objects []string
		for step := range 60 {
			if step == 10 {
				format = Format
			}
			var repo *wire.Repo
			var pending []*pushqueue.Pending
			read := func(v *View) {
				repo = v.Repos.Named("o/r")
				pending = v.Pending()[repo.GetId()]
			}
			h.view(read)
			switch choice := random.IntN(10); {
			case choice == 0 && repo != nil:
				write(&wire.Batch{}, &wire.Command{Kind: &wire.Command_DeleteRepo{DeleteRepo: &wire.DeleteRepo{Name: "o/r"}}})
			case choice < 5 && len(pending) > 0:
				write(&wire.Batch{Publish: []uint64{pending[0].Push.Seq}})
			default:
				last := repo.GetAcknowledged()
				run := &wire.Run{Object: h.newObject("tree"), Length: 1, ObjectSize: 1}
				objects = append(objects, run.Object)
				tree := append(slices.Clone(last.GetTree()[:random.IntN(len(last.GetTree())+1)]), run)
				accept := &wire.Accept{Name: "o/r", Repo: repo.GetId(), PushNumber: last.GetNumber(), Commit: &wire.Commit{Tree: tree}, Shards: wire.EncodeBitmap(roaring.New())}
				before := h.Meta().LastPush
				write(&wire.Batch{}, &wire.Command{Kind: &wire.Command_Accept{Accept: accept}})
				require.Greater(t, h.Meta().LastPush, before)
			}
			write(&wire.Batch{})
			h.view(read)
			named := slices.Clone(repo.GetIndexed().GetTree())
			for _, push := range pending {
				named = append(named, push.Commit.Tree...)
			}
			for _, object := range objects {
				isNamed := slices.ContainsFunc(named, func(run *wire.Run) bool { return run.Object == object })
				require.Equal(t, !isNamed, h.collectable(object), "seed %d, step %d", seed, step)
			}
		}
	}
}
