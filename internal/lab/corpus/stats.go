package corpus

import "slices"

// Stats describes revision 0 of a corpus without its monorepo. Bytes are the sums of Blob.Size.
type Stats struct {
	Repos, Forks, Private int
	Files, Bytes          int
	Blobs, UniqueBytes    int
	MedianFile            int
	LargestRepo           int
}

// Measure walks every file's recipe. It writes no text, and remembers only vendored blobs.
func (c *Corpus) Measure() Stats {
	const maxSizes = 1 << 20 // plenty for a median
	stats := Stats{Repos: c.Repos}
	shared := map[Blob]bool{}
	var sizes []int
	for index := range c.Repos {
		repo := c.Repo(index)
		if repo.Fork() {
			stats.Forks++
		}
		if !repo.Public {
			stats.Private++
		}
		stats.LargestRepo = max(stats.LargestRepo, repo.Len())
		for file := range repo.Files() {
			stats.Files++
			stats.Bytes += file.Blob.Size
			if file.Shared && (repo.Fork() || shared[file.Blob]) {
				continue
			}
			if file.Shared {
				shared[file.Blob] = true
			}
			stats.Blobs++
			stats.UniqueBytes += file.Blob.Size
			if len(sizes) < maxSizes && file.Path != PlantPath {
				sizes = append(sizes, file.Blob.Size)
			}
		}
	}
	slices.Sort(sizes)
	stats.MedianFile = sizes[len(sizes)/2]
	return stats
}
