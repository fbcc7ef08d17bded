package wire

import "slices"

// ID names one upload of a file: it is the name of its first part. An empty file has none.
func (f *CheckpointFile) ID() string {
	if len(f.GetParts()) == 0 {
		return ""
	}
	return f.Parts[0]
}

// ListsFile reports whether any of these checkpoints has the file with this ID.
func ListsFile(checkpoints []*Checkpoint, id string) bool {
	return slices.ContainsFunc(checkpoints, func(c *Checkpoint) bool {
		return slices.ContainsFunc(c.Files, func(f *CheckpointFile) bool { return f.ID() == id })
	})
}

// Spoils reports whether a checkpoint has a file that was found bad. r may be nil.
func (r *Renewal) Spoils(c *Checkpoint) bool {
	return slices.ContainsFunc(c.Files, func(f *CheckpointFile) bool { return slices.Contains(r.GetBadFiles(), f.ID()) })
}
