package catalog

import (
	"bytes"
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/spur-search/spur/internal/cluster/catalog/janitor"
	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/store/tree"
	"github.com/spur-search/spur/internal/wire"
)

// repack copies the live runs out of tree objects that are mostly dead, so that those can go.
func (r *replica) repack() {
	r.every(r.ObjectAge/sweepsPerAge, "repack", func(ctx context.Context) error {
		for after := ""; ; {
			var pack treePack
			if err := r.follower.Read(func(v *state.View) error {
				after = pack.choose(v, after)
				return nil
			}); err != nil {
				return err
			}
			// An object that can't be read must not keep the later ones from their turn.
			janitor.NoteFailure(ctx, "repack", r.rewrite(ctx, &pack))
			if after == "" || !r.leads() || ctx.Err() != nil {
				return ctx.Err()
			}
		}
	})
}

// treePack is the sparse objects that one new object replaces.
type treePack struct {
	// live counts the bytes to copy, by object.
	live  map[string]uint64
	repos map[uint32]*wire.Repo
}

// These bound the work of one read, and the size of the new object.
const (
	packVisits = 500
	packBytes  = 4 << 20
)

// choose takes the next sparse objects, and returns the last one seen, or "" at the end.
func (p *treePack) choose(v *state.View, after string) string {
	p.live, p.repos = map[string]uint64{}, map[uint32]*wire.Repo{}
	for visits, size := 0, uint64(0); visits < packVisits && size < packBytes; visits++ {
		var holders []uint32
		after, holders = v.Objects.Sparse(after)
		if after == "" {
			break
		}
		// Most runs of a young object are about to be replaced anyway.
		if _, _, begun, _ := objstore.ParseName(after); begun >= v.Meta().ObjectHorizon {
			continue
		}
		for _, id := range holders {
			visits++
			repo := v.Repos.At(id, v.Meta().Epoch)
			if repo.GetIndexed() == nil || repo.Indexed.Number != repo.Acknowledged.Number {
				continue
			}
			for _, run := range repo.Indexed.Tree {
				if run.Object == after {
					p.repos[id] = repo
					p.live[after] += run.Length
					size += run.Length
				}
			}
		}
	}
	return after
}

func (r *replica) rewrite(ctx context.Context, p *treePack) error {
	if len(p.repos) == 0 {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	meta := r.state.Meta()
	r.pin(ctx, &wire.PinRequest{Objects: meta.Epoch})
	data, moved, err := r.copyRuns(ctx, p)
	if err != nil || len(p.repos) == 0 {
		return err
	}
	if err := r.guard.ProveStore(ctx); err != nil {
		return err
	}
	name, err := r.pacedStore().Put(ctx, meta.Cluster.Id, tree.Kind, meta.Epoch, data)
	if err != nil {
		return err
	}
	for _, run := range moved {
		run.Object, run.ObjectSize = name, uint64(len(data))
	}
	var group errgroup.Group
	for _, repo := range p.repos {
		group.Go(func() error {
			// A refusal means that the repository has been pushed to, and has a new tree anyway.
			_, err := r.command(ctx, moveTree(repo, repo.Indexed))
			return err
		})
	}
	return group.Wait()
}

// moveTree returns the command that gives a repository the tree which its commit now names.
func moveTree(repo *wire.Repo, commit *wire.Commit) *wire.Command {
	move := &wire.MoveTree{Repo: repo.Id, RefVersion: repo.Version, PushNumber: commit.Number, Tree: commit.Tree}
	return &wire.Command{Kind: &wire.Command_MoveTree{MoveTree: move}}
}

// copyRuns joins the pack's runs, checked, and gives each its offset in the result.
// A repository with a bad run leaves the pack, and has its tree rebuilt instead.
func (r *replica) copyRuns(ctx context.Context, p *treePack) (data []byte, moved []*wire.Run, err error) {
	checked := map[*wire.Run][]byte{}
	for object := range p.live {
		old, err := objstore.ReadUnchecked(ctx, r.Store, object)
		if err != nil && !archive.IsObjectsFault(ctx, r.Store, r.state.Meta().StoreMarker, err) {
			return nil, nil, err
		}
		for id, repo := range p.repos {
			for _, run := range repo.Indexed.Tree {
				if run.Object != object {
					continue
				}
				good, err := tree.CheckRun(run, old)
				if err != nil {
					delete(p.repos, id)
					_, err := r.beginRebuild(id)
					janitor.NoteFailure(ctx, "rebuild", err)
					break
				}
				checked[run] = bytes.Clone(good) // The rest of the object is mostly dead.
			}
		}
	}
	for _, repo := range p.repos {
		for _, run := range repo.Indexed.Tree {
			if good, ok := checked[run]; ok {
				run.Offset = uint64(len(data))
				data = append(data, good...)
				moved = append(moved, run)
			}
		}
	}
	return data, moved, nil
}
