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
