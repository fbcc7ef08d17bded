package checkpoint

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/store/scrub"
	"github.com/spur-search/spur/internal/wire"
)

// Scrub reads each file of these checkpoints once, spread over about the given
// time, and passes report the ID of each that is bad. It starts at a random
// file, so that passes that are cut short still cover them all in the end.
//
// kept lists the checkpoints. It is called again for each file, since a pass may outlast them.
func Scrub(ctx context.Context, store objstore.Store, cluster string, over time.Duration, kept func() ([]*wire.Checkpoint, error), report func(id string) error) error {
	list, err := kept()
	if err != nil {
		return err
	}
	var files []*wire.CheckpointFile
	var size uint64
	seen := map[string]bool{"": true} // An empty file has no object.
	for _, c := range list {
		for _, file := range c.Files {
			if !seen[file.ID()] {
				seen[file.ID()] = true
				files = append(files, file)
				size += file.Size
			}
		}
	}
	rand.Shuffle(len(files), func(i, j int) { files[i], files[j] = files[j], files[i] })
	pacer := scrub.NewPacer(size, over)
	for _, file := range files {
		if list, err = kept(); err != nil {
			return err
		}
		if !wire.ListsFile(list, file.ID()) {
			continue
		}
		bad, err := scrub.Check(ctx, store, cluster, scrub.Checkpoint, file.ID(), func() error {
			failure := checkFile(ctx, store, file, pacer)
			if failure == nil {
				return nil
			}
			if list, err := kept(); err == nil && !wire.ListsFile(list, file.ID()) {
				return nil // It may have been collected meanwhile.
			}
			return failure
		})
		if bad {
			err = report(file.ID())
		}
		if err == nil {
			err = pacer.Did(ctx, int(file.Size-lastPartOffset(file)))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func lastPartOffset(file *wire.CheckpointFile) uint64 { return uint64(len(file.Parts)-1) * partSize }

// checkFile pauses between parts, but not after the last, so that damage is reported as soon as it is known.
func checkFile(ctx context.Context, store objstore.Store, file *wire.CheckpointFile, pacer *scrub.Pacer) error {
	return EachPart(ctx, store, file, func(i int, _ []byte) error {
		if i == len(file.Parts)-1 {
			return nil
		}
		return pacer.Did(ctx, partSize)
	})
}

// Without returns a checkpoint less the files with these ids. As the parent of an
// upload it makes that store them again. c may be nil.
func Without(c *wire.Checkpoint, bad []string) *wire.Checkpoint {
	if c == nil {
		return nil
	}
	files := slices.DeleteFunc(slices.Clone(c.Files), func(file *wire.CheckpointFile) bool { return slices.Contains(bad, file.ID()) })
	return &wire.Checkpoint{Id: c.Id, Parent: c.Parent, Epoch: c.Epoch, Files: files}
}
