package corpus

import "fmt"

// The file that five repositories in six vendor, and a word that only it holds.
const (
	SharedPath = "vendor/left-pad/index.js"
	SharedMark = "leftPadSharedByMostRepositories"
)

// A file that every private repository has, and no public one, and a word that only it holds.
const (
	PrivatePath = "vendor/corp-auth/index.js"
	PrivateMark = "corpAuthSharedByPrivateRepositories"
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
func (c *Corpus) SharedFile() File { return c.sharedFile(SharedPath, SharedMark) }

func (c *Corpus) sharedFile(path, mark string) File {
	s := c.stream(labelShared, len(mark))
	text := Blob{Size: 1500, kind: blobCode, language: uint8(languageOf(path)), key: s.next(), seed: s.next(), mark: mark}
	return File{Path: path, Blob: text, Shared: true}
}

// PlantFile returns the repository's file at PlantPath, and a phrase that no other file holds.
func (r *Repo) PlantFile() (File, string) {
	mark := plantWord(r.Index%r.corpus.Plants()) + " in " + r.Name + "."
	return File{Path: PlantPath, Blob: Blob{Size: 300, kind: blobProse, key: r.seed, seed: r.seed, mark: mark}}, mark
}

// WithMark returns the blob with another last line.
func (b Blob) WithMark(mark string) Blob {
	b.mark = mark
	return b
}

func (r *Repo) plant() {
	plant, _ := r.PlantFile()
	r.extras = append(r.extras, plant)
	if r.corpus.HasShared(r.Index) {
		r.extras = append(r.extras, r.corpus.SharedFile())
	}
	if !r.Public {
		r.extras = append(r.extras, r.corpus.sharedFile(PrivatePath, PrivateMark))
	}
}
