package corpus

import (
	"os"
	"path/filepath"
)

// WriteUnique writes the own files of every repository that isn't a fork, at
// dir/OWNER/NAME/PATH. It refuses a folder that exists.
func (c *Corpus) WriteUnique(dir string) error {
	if err := os.MkdirAll(filepath.Dir(filepath.Clean(dir)), 0o755); err != nil {
		return err
	}
	if err := os.Mkdir(dir, 0o755); err != nil {
		return err
	}
	var content []byte
	for index := range c.Repos {
		repo := c.Repo(index)
		for number := 0; !repo.Fork() && number < repo.OwnLen(); number++ {
			file := repo.File(number)
			name := filepath.Join(dir, repo.Name, file.Path)
			if err := os.MkdirAll(filepath.Dir(name), 0o755); err != nil {
				return err
			}
			content = c.Append(content[:0], file.Blob)
			if err := os.WriteFile(name, content, 0o644); err != nil {
				return err
			}
		}
	}
	return nil
}
