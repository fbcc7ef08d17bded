package wire

import "iter"

// Parts yields the objects that a checkpoint names.
func (c *Checkpoint) Parts() iter.Seq[string] {
	return func(yield func(string) bool) {
		for _, file := range c.Files {
			for _, part := range file.Parts {
				if !yield(part) {
					return
				}
			}
		}
	}
}

// FileIDs returns the ID of each of a checkpoint's files.
func (c *Checkpoint) FileIDs() (ids []string) {
	for _, file := range c.Files {
		ids = append(ids, file.ID())
	}
	return ids
}

// Since returns c as it is committed: of a file that it shares with its parent, it has only the name.
func (c *Checkpoint) Since(parent *Checkpoint) *Checkpoint {
	inherited := parent.filesByName()
	short := &Checkpoint{Id: c.Id, Parent: c.Parent, Epoch: c.Epoch, Format: c.Format}
	for _, file := range c.Files {
		if id := file.ID(); id != "" && id == inherited[file.Name].ID() {
			file = &CheckpointFile{Name: file.Name, Inherited: true}
		}
		short.Files = append(short.Files, file)
	}
	return short
}

// Whole undoes Since. ok is false if the parent lacks a file.
func (c *Checkpoint) Whole(parent *Checkpoint) (whole *Checkpoint, ok bool) {
	inherited := parent.filesByName()
	whole = &Checkpoint{Id: c.Id, Parent: c.Parent, Epoch: c.Epoch, LastRepo: c.LastRepo, Format: c.Format}
	for _, file := range c.Files {
		if file.Inherited {
			file = inherited[file.Name]
		}
		if file == nil {
			return nil, false
		}
		whole.Files = append(whole.Files, file)
	}
	return whole, true
}

func (c *Checkpoint) filesByName() map[string]*CheckpointFile {
	files := map[string]*CheckpointFile{}
	for _, file := range c.GetFiles() {
		files[file.Name] = file
	}
	return files
}
