package oneshard

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"path"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/shard"
	"github.com/spur-search/spur/internal/lab/load"
	"github.com/spur-search/spur/internal/wire"
)

// Deep describes a replica with as many locations and repositories as a shard of 2,000 has. A cluster would take hours to
// load those, so they go straight into a shard in this process, as the pushes and changes of access that the log would give it.
type Deep struct {
	// Sources give the text. Each file is cut into blobs of about BlobBytes, so that a replica can be deep and still be small.
	Sources   []Repo
	BlobBytes int
	Locations int
	// PrivatePercent is of the repositories.
	PrivatePercent int
	// DeadPerMille is as for a Host.
	DeadPerMille int
}

const (
	// LocationsPerBlob is the mean of a full shard.
	LocationsPerBlob = 6
	// A repository has filesPerRepo on the shard, and an owner has reposPerOwner, whose private ones have the same readers.
	filesPerRepo, reposPerOwner = 3, 4
	// One repository in forkShare is a fork.
	forkShare = 3
	// Text is staged in slices of at most about sliceBytes and sliceFiles.
	sliceBytes, sliceFiles = 6 << 20, 12_000
	// reposPerStep are published by one entry of the log, and agingSteps entries age the replica.
	reposPerStep, agingSteps = 80_000, 100
)

// deepLoad is the state of Deep.Build.
type deepLoad struct {
	Deep
	shard  *shard.Shard
	table  *access.Table
	random *rand.Rand
	// upkeep runs merges beside the load.
	upkeep errgroup.Group
	// originals has the first location of each blob, and texts the content of those that the shard hasn't been given.
	originals []*wire.Op
	texts     []*wire.Blob
	// step has the pushes for the next entry, and aging those for the entries that end the load.
	step, aging []deepPush
	words       []access.Word // by repository, from 1
	// newFiles are not yet in a push.
	newFiles       deepPush
	placed         int
	epoch, lastSeq uint64
}

type deepPush struct {
	repo uint32
	ops  []*wire.Op
}

// Build fills a new folder.
func (d Deep) Build(ctx context.Context, folder string) (stats shard.Stats, err error) {
	l := &deepLoad{Deep: d, table: access.NewTable(), random: rand.New(rand.NewPCG(1, 2)), words: []access.Word{0}}
	if l.shard, err = shard.Open(folder, l.table); err != nil {
		return stats, err
	}
	defer func() { err = errors.Join(err, l.shard.Close()) }()
	if l.shard.Position().Epoch != 0 {
		return stats, fmt.Errorf("%s holds a replica already", folder)
	}
	l.upkeep.SetLimit(2)
	for _, stage := range []func(context.Context) error{l.importAll, l.settle, l.age} {
		if err := errors.Join(stage(ctx), l.upkeep.Wait()); err != nil {
			return stats, err
		}
	}
	saved, err := l.shard.Folder.Save(ctx)
	if err != nil {
		return stats, err
	}
	saved.Release()
	return l.shard.Stats(), nil
}

func (l *deepLoad) importAll(ctx context.Context) error {
	reading, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	for _, source := range l.Sources {
		err := source.Each(reading, func(path string, content []byte) {
			if err := l.importFile(ctx, path, content); err != nil {
				fail(err)
			}
		})
		if err != nil {
			return errors.Join(context.Cause(reading), err)
		}
	}
	for l.placed < l.Locations && len(l.originals) > 0 { // The text has run out, so the rest are copies.
		if err := l.place(ctx, l.drawCopy()); err != nil {
			return err
		}
	}
	return l.publish(ctx)
}

// importFile makes a blob of each piece of a file, and places the copies of earlier blobs that are due.
func (l *deepLoad) importFile(ctx context.Context, name string, content []byte) error {
	for piece := 0; len(content) > 0 && l.placed < l.Locations; piece++ {
		end := min(l.BlobBytes, len(content))
		end += bytes.IndexByte(content[end:], '\n') + 1
		text := fmt.Appendf(slices.Clip(content[:end]), "%d\n", len(l.originals))
		content = content[end:]
		id, err := blob.Hash(text)
		if err != nil {
			return err
		}
		op := &wire.Op{Blob: id[:], Path: fmt.Appendf(nil, "%s/%d/%s", path.Dir(name), piece, path.Base(name))}
		l.originals = append(l.originals, op)
		l.texts = append(l.texts, &wire.Blob{Id: op.Blob, Content: text})
		err = l.place(ctx, op)
		for err == nil && l.placed < min(l.Locations, len(l.originals)*LocationsPerBlob) {
			err = l.place(ctx, l.drawCopy())
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// drawCopy picks a blob as Zipf's law would, or one time in two evenly. One copy in three is in another folder than the original.
func (l *deepLoad) drawCopy() *wire.Op {
	n := l.random.IntN(len(l.originals))
	if l.random.IntN(2) == 0 {
		n = int(math.Pow(float64(len(l.originals)), l.random.Float64())) - 1
	}
	original := l.originals[n]
	if l.random.IntN(3) > 0 {
		return original
	}
	return &wire.Op{Blob: original.Blob, Path: fmt.Appendf(nil, "module%d/%s", l.random.IntN(1000), original.Path)}
}

// place adds a file to the next repository.
func (l *deepLoad) place(ctx context.Context, op *wire.Op) error {
	files := &l.newFiles
	if slices.ContainsFunc(files.ops, func(other *wire.Op) bool { return bytes.Equal(other.Path, op.Path) }) {
		op = &wire.Op{Blob: op.Blob, Path: fmt.Appendf(nil, "copy%d/%s", len(files.ops), op.Path)}
	}
	files.ops = append(files.ops, op)
	l.placed++
	if len(files.ops) < filesPerRepo {
		return nil
	}
	files.repo = uint32(len(l.words))
	l.words = append(l.words, l.drawWord(files.repo))
	l.step = append(l.step, *files)
	if l.random.IntN(1000) < l.DeadPerMille*filesPerRepo {
		l.aging = append(l.aging, l.drawChange(*files))
	}
	*files = deepPush{}
	if len(l.step) < reposPerStep {
		return nil
	}
	return l.publish(ctx)
}

// drawWord gives each owner a reader list with the owner's own id.
func (l *deepLoad) drawWord(repo uint32) access.Word {
	const mostStars, steps = 100_000, 40
	owner, isFork := repo/reposPerOwner+1, l.random.IntN(forkShare) == 0
	if l.random.IntN(100) < l.PrivatePercent {
		return access.Private(owner).With(isFork, false)
	}
	return access.Public(owner, mostStars>>l.random.IntN(steps)).With(isFork, false)
}

// drawChange deletes one of a repository's files, and one time in two gives its path other content.
func (l *deepLoad) drawChange(files deepPush) deepPush {
	old := pick(l.random, files.ops)
	change := deepPush{repo: files.repo, ops: []*wire.Op{{Blob: old.Blob, Path: old.Path, Remove: true}}}
	if other := pick(l.random, l.originals); l.random.IntN(2) == 0 && !bytes.Equal(other.Blob, old.Blob) {
		change.ops = append(change.ops, &wire.Op{Blob: other.Blob, Path: old.Path})
	}
	return change
}

// publish takes the step's pushes through the log, and then starts the merges that are due.
func (l *deepLoad) publish(ctx context.Context) error {
	accept, publish := new(wire.Update), new(wire.Update)
	for _, p := range l.step {
		l.lastSeq++
		accept.Accepted = append(accept.Accepted, &wire.Push{Seq: l.lastSeq, Repo: p.repo})
		publish.Published = append(publish.Published, l.lastSeq)
		if word := l.words[p.repo]; l.table.Word(p.repo, l.epoch) == 0 {
			accept.Access = append(accept.Access, &wire.AccessChange{Repo: p.repo, Word: uint32(word)})
			accept.Lists = append(accept.Lists, &wire.ListOwner{List: word.List(), Owner: word.List()})
		}
	}
	if err := l.apply(accept); err != nil {
		return err
	}
	carrier, err := l.stageTexts(ctx)
	if err != nil {
		return err
	}
	err = load.Each(ctx, runtime.GOMAXPROCS(0), load.Range(len(l.step)), func(ctx context.Context, i int) error {
		return l.shard.Staging.Stage(ctx, accept.Accepted[i], slices.Clone(l.step[i].ops), nil)
	})
	if err != nil {
		return err
	}
	l.step, publish.Access = nil, []*wire.AccessChange{{Repo: carrier}}
	if err := l.apply(publish); err != nil {
		return err
	}
	l.upkeep.TryGo(func() error { return l.maintain(ctx) })
	return nil
}

// stageTexts gives the shard all new content in one push, since indexing a few files at a time would be most of the load's work.
// It returns that push's repository, which the caller deletes once the files' own pushes are staged.
func (l *deepLoad) stageTexts(ctx context.Context) (carrier uint32, err error) {
	carrier = uint32(len(l.words))
	l.words = append(l.words, 0)
	l.lastSeq++
	push := &wire.Push{Seq: l.lastSeq, Repo: carrier}
	if err := l.apply(&wire.Update{Accepted: []*wire.Push{push}, Access: []*wire.AccessChange{{Repo: carrier, Word: uint32(l.drawWord(carrier))}}}); err != nil {
		return 0, err
	}
	ops, texts := slices.Clone(l.originals[len(l.originals)-len(l.texts):]), l.texts
	l.texts = nil
	perSlice := max(1, min(sliceBytes/l.BlobBytes, sliceFiles))
	return carrier, load.Each(ctx, runtime.GOMAXPROCS(0), load.Range((len(ops)+perSlice-1)/perSlice), func(ctx context.Context, i int) error {
		first, end := i*perSlice, min((i+1)*perSlice, len(ops))
		return l.shard.Staging.Stage(ctx, push, ops[first:end], texts[first:end])
	})
}

// apply keeps no snapshot but the newest.
func (l *deepLoad) apply(u *wire.Update) error {
	u.SnapshotHorizon, u.Epoch = l.epoch, l.epoch+1
	l.epoch++
	l.table.Apply(u)
	return l.shard.Apply(shard.Step{
		Position: shard.Position{Cluster: "deep", Epoch: u.Epoch}, Horizon: u.SnapshotHorizon, Accepted: u.Accepted, Access: u.Access, Published: u.Published,
	})
}

func (l *deepLoad) maintain(ctx context.Context) (err error) {
	for worked := true; worked && err == nil; {
		worked, err = l.shard.Maintain(ctx)
	}
	return err
}

// settle rests for as long as the shard needs to take the load as ended, and lets it merge.
func (l *deepLoad) settle(ctx context.Context) error {
	const bytesPerSecond, least = 64 << 20, 3 * time.Second
	if !wait.Sleep(ctx, least+time.Duration(l.shard.Stats().IndexBytes/bytesPerSecond)*time.Second) {
		return ctx.Err()
	}
	return l.maintain(ctx)
}

func (l *deepLoad) age(ctx context.Context) error {
	for pushes := range slices.Chunk(l.aging, len(l.aging)/agingSteps+1) {
		l.step = pushes
		if err := errors.Join(l.publish(ctx), l.upkeep.Wait()); err != nil {
			return err
		}
	}
	return nil
}
