package corpus

import "fmt"

// The file that five repositories in six vendor, and a word that only it holds.
const (
	SharedPath = "vendor/left-pad/index.js"
	SharedMark = "leftPadSharedByMostRepositories"
)

// PlantPath is the file in each repository that holds its plant.
const PlantPath = "NOTES.md"

// reposPerPlant puts each plant in several blobs, and so on several shards, yet on one page of results.
const reposPerPlant = 8

// Plant is a word whose every occurrence is known. No push touches one.
type Plant struct {
	Word string
	// Repos are the indexes of the repositories that have it, at PlantPath.
	Repos []int
}

// Plants returns the number of plants.
func (c *Corpus) Plants() int { return (c.Repos + reposPerPlant - 1) / reposPerPlant }

// Plant returns the plant that a repository has. The first Plants repositories have one each.
func (c *Corpus) Plant(repo int) Plant {
	number := repo % c.Plants()
	plant := Plant{Word: plantWord(number)}
	for index := number; index < c.Repos; index += c.Plants() {
		plant.Repos = append(plant.Repos, index)
	}
	return plant
}

func plantWord(number int) string { return fmt.Sprintf("planted_%d_here", number) }

// HasShared reports whether a repository has SharedFile.
func (c *Corpus) HasShared(repo int) bool { return repo < c.Repos && repo%6 != 5 }

// SharedFile returns the file at SharedPath.
func (c *Corpus) SharedFile() File {
	s := c.stream(labelShared, 0)
	text := Blob{Size: 1500, kind: blobCode, language: uint8(languageOf(SharedPath)), key: s.next(), seed: s.next(), mark: SharedMark}
	return File{Path: SharedPath, Blob: text, Shared: true}
}

func (r *Repo) plant() {
	c := r.corpus
	mark := plantWord(r.Index%c.Plants()) + " in " + r.Name
	r.extras = append(r.extras, File{Path: PlantPath, Blob: Blob{Size: 300, kind: blobProse, key: r.seed, seed: r.seed, mark: mark}})
	if c.HasShared(r.Index) {
		r.extras = append(r.extras, c.SharedFile())
	}
}
