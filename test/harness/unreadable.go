package harness

import "os"

// MakeUnreadable makes every read of a folder store's object fail with no verdict, as Garage's do for a bad block. The file becomes a link to itself.
func MakeUnreadable(path string) error {
	if err := os.Remove(path); err != nil {
		return err
	}
	return os.Symlink(path, path)
}
