package recovery

import (
	"context"
	"errors"
	"slices"

	"github.com/spur-search/spur/internal/store/checkpoint"
	"github.com/spur-search/spur/internal/wire"
)

// copyCheckpoints copies all that is good of one folder's checkpoints. One of them whole is enough,
// unless a backup is left with a bad file: the cluster must hear of that before its next checkpoints share it.
// flawed reports that some file is bad all the same.
func (c *copier) copyCheckpoints(ctx context.Context, kept []*wire.Checkpoint) (flawed bool, _ error) {
	outcomes := map[string]error{}
	var damage error
	whole, leavesBadFile := false, false
	for _, one := range kept {
		var failures error
		for _, file := range one.Files {
			err, tried := outcomes[file.ID()]
			if !tried {
				err = c.copyFile(ctx, file)
				outcomes[file.ID()] = err
			}
			if err != nil && !c.isObjectsFault(ctx, err) {
				return false, err
			}
			failures = errors.Join(failures, err)
			leavesBadFile = leavesBadFile || err != nil && c.held.spoilt.has(file.ID())
		}
		whole = whole || failures == nil
		damage = errors.Join(damage, failures)
	}
	if whole && (c.Restore || !leavesBadFile) {
		return damage != nil, nil
	}
	return true, damage
}

func (c *copier) copyFile(ctx context.Context, file *wire.CheckpointFile) error {
	if err := c.copyParts(ctx, file); err != nil {
		return err
	}
	for _, part := range file.Parts {
		c.reliedOn.add(part)
	}
	return c.progress.saveIfDue(ctx)
}

// copyParts relies on EachPart: a file whose last part is in the target was checked whole.
func (c *copier) copyParts(ctx context.Context, file *wire.CheckpointFile) error {
	if c.held.hasAll(file) {
		if c.held.trusts(file.ID()) {
			return nil
		}
		if err := checkFile(ctx, c.To, file); !c.noteSpoilt(file.ID(), err) {
			return err
		}
	}
	// A part is unchecked as it is copied, and must not replace one that is good.
	if slices.ContainsFunc(file.Parts, c.held.has) {
		if err := checkFile(ctx, c.From, file); err != nil {
			return err
		}
	}
	err := c.announcing(ctx, file.Parts, func() error {
		return checkpoint.EachPart(ctx, c.From, file, func(i int, part []byte) error { return c.putPart(ctx, file.ID(), file.Parts[i], part) })
	})
	if err == nil {
		c.noteCopied(file.ID(), file.Parts, int64(file.Size))
		c.progress.add(file.ID())
	}
	return err
}
