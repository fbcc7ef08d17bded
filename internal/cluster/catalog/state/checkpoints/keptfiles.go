package checkpoints

import (
	"slices"
	"strings"

	"github.com/spur-search/spur/internal/wire"
)

// KeptFiles returns the files of a shard's earlier checkpoints that may yet heal a repository.
func (v *View) KeptFiles(shard uint32) []*wire.CheckpointFile {
	return v.Row(&shard).KeptFiles
}

// keepFiles holds the earlier files that a shard's new checkpoint asks to keep, and returns them. It releases the
// shard's other kept files.
func (t *Txn) keepFiles(c *wire.CommitCheckpoint) (kept []*wire.CheckpointFile) {
	before := t.Row(c.Shard)
	wanted := map[string]bool{}
	for _, id := range c.Keep {
		wanted[id] = true
	}
	for _, file := range before.KeptFiles {
		if wanted[file.ID()] || before.InheritedFiles && c.Checkpoint != nil { // Its uploader may have read the row before those came.
			delete(wanted, file.ID())
			kept = append(kept, file)
			continue
		}
		for _, part := range file.Parts {
			t.objects.ReleaseForRepair(part, c.GetShard())
		}
	}
	for _, earlier := range before.List {
		for _, file := range earlier.Files {
			if !wanted[file.ID()] {
				continue
			}
			delete(wanted, file.ID())
			kept = append(kept, file)
			for _, part := range file.Parts {
				t.objects.HoldForRepair(part, c.GetShard(), 0)
			}
		}
	}
	return kept
}

// inheritFiles adds a retiring parent's segments to a half's kept files. They may have a push that the half went on without.
func (t *Txn) inheritFiles(half uint32, parent *wire.Checkpoints) {
	files := slices.Clone(parent.KeptFiles)
	for _, c := range parent.List {
		files = append(files, c.Files...)
	}
	row := t.Row(&half)
	for _, file := range files {
		isKept := slices.ContainsFunc(row.KeptFiles, func(kept *wire.CheckpointFile) bool { return kept.ID() == file.ID() })
		if isKept || !strings.HasSuffix(file.Name, ".seg") {
			continue
		}
		row.KeptFiles = append(row.KeptFiles, file)
		for _, part := range file.Parts {
			t.objects.HoldForRepair(part, half, 0)
		}
	}
	row.InheritedFiles = true
	t.rows.Put(checkpointKey(&half), row)
}
