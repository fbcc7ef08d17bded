package corpus

import (
	"fmt"
	"iter"
	"slices"
	"strconv"
)

// MonorepoName is the name of the repository that Spec.MonorepoFiles asks for.
const MonorepoName = "big/monorepo"

// With 62% of repositories forks, and half of the files of the rest vendored, a fifth of the bytes are unique.
const (
	forkPercent      = 62
	vendoringPercent = 35
	meanLibraryFiles = 24
	// filesPerLibrary sets how many libraries there are, so that they hold under 1% of the corpus.
	filesPerLibrary = 4000
	minLibraries    = 32
	maxVendored     = 400
	// editedPercent of a fork's own files differ from its origin's.
	editedPercent  = 2
	licenses       = 12
	licensePercent = 60
	privatePercent = 30
)

// repoSizes is in thousandths of the mean: the median repository has a quarter of it, the largest 400 times.
var repoSizes = quantiles{
	{0, 20}, {250_000, 100}, {500_000, 250}, {750_000, 650}, {900_000, 1700}, {970_000, 4500},
	{990_000, 10_000}, {999_000, 35_000}, {999_900, 120_000}, {1_000_000, 400_000},
}

// Repo is a repository. Low indexes are the popular ones.
type Repo struct {
	Index int
	// Origin is the index of the repository that this one is a fork of, or else Index.
	Origin   int
	Name     string
	Owner    Owner
	Public   bool
	Archived bool
	Stars    int

	corpus    *Corpus
	seed      uint64
	own       tree
	libraries []library
	extras    []File
	guest     int // a user outside the owner's team who may read it, or -1
	reach     int // decides which company-wide teams may read it
}

type library struct {
	tree
	folder string
}

// Repo returns a repository. Those from Spec.Repos on are not part of the
// loaded corpus: they are the imports and forks that come later.
func (c *Corpus) Repo(index int) *Repo {
	s := c.stream(labelRepo, index)
	r := &Repo{
		Index: index, Origin: c.Origin(index), Owner: c.Owner(s.skewed(c.Owners())),
		Public: !s.percent(privatePercent), Archived: s.percent(4), Stars: 200_000/(index+4) + s.zipf(8),
		corpus: c, seed: s.next(), guest: -1, reach: s.below(c.Repos),
	}
	if s.percent(10) {
		r.guest = s.below(c.Users())
	}
	origin := c.stream(labelTree, r.Origin)
	r.Name = r.Owner.Name + "/" + c.name(&origin) + "-" + strconv.Itoa(index)
	r.own = tree{seed: origin.next(), language: origin.language(), files: 1 + origin.draw(repoSizes)*c.MeanFiles/2000}
	if origin.percent(vendoringPercent) {
		r.vendor(&origin)
	}
	if origin.percent(licensePercent) {
		s := c.stream(labelLicense, origin.zipf(licenses))
		text := Blob{Size: 1000 + s.skewed(12_000), kind: blobProse, key: s.next(), seed: s.next()}
		r.extras = append(r.extras, File{Path: "LICENSE", Blob: text, Shared: true})
	}
	if index < c.Repos {
		r.plant()
	}
	return r
}

// Origin returns the index of the repository that one is a fork of, or else its own.
func (c *Corpus) Origin(index int) int {
	s := c.stream(labelFork, index)
	if index == 0 || !s.percent(forkPercent) {
		return index
	}
	for origin := s.skewed(min(index, c.Repos)); ; origin-- {
		if s := c.stream(labelFork, origin); origin == 0 || !s.percent(forkPercent) {
			return origin
		}
	}
}

// vendor adds enough libraries that, over all repositories, half the files are theirs.
func (r *Repo) vendor(s *stream) {
	c := r.corpus
	choices := max(minLibraries, c.Repos*c.MeanFiles/filesPerLibrary)
	files := r.own.files * 100 / vendoringPercent
	var chosen []int
	for range min((files+s.below(meanLibraryFiles))/meanLibraryFiles, choices, maxVendored) {
		number := s.zipf(choices)
		for slices.Contains(chosen, number) {
			number = (number + 1 + s.below(choices)) % choices
		}
		chosen = append(chosen, number)
		lib := c.stream(labelLibrary, number)
		r.libraries = append(r.libraries, library{
			tree:   tree{seed: lib.next(), language: lib.language(), files: 4 + lib.below(2*meanLibraryFiles-7)},
			folder: fmt.Sprintf("%s/%s-%d/", pick(&lib, []string{"vendor", "node_modules", "third_party"}), c.name(&lib), number),
		})
	}
}

// Monorepo returns the one very large repository. Each of its revisions rewrites every file.
func (c *Corpus) Monorepo() *Repo {
	s := c.stream(labelMonorepo, 0)
	return &Repo{
		Index: -1, Origin: -1, Name: MonorepoName, Owner: Owner{Name: "big"}, Public: true,
		corpus: c, seed: s.next(), own: tree{seed: s.next(), files: c.MonorepoFiles},
	}
}

func (r *Repo) isMonorepo() bool { return r.Index < 0 }

// Fork reports whether the repository is a fork.
func (r *Repo) Fork() bool { return r.Origin != r.Index }

// Language returns the language of most of the repository's own files.
func (r *Repo) Language() string { return languages[r.own.language].name }

// OwnLen returns how many of the files, from the first on, are the project's own source.
func (r *Repo) OwnLen() int { return r.own.files }

// Len returns the number of files at revision 0.
func (r *Repo) Len() int {
	n := r.own.files + len(r.extras)
	for _, lib := range r.libraries {
		n += lib.files
	}
	return n
}

// File returns one of the Len files of revision 0.
func (r *Repo) File(number int) File {
	if number < r.own.files {
		return r.ownFile(number)
	}
	number -= r.own.files
	for _, lib := range r.libraries {
		if number < lib.files {
			return r.libraryFile(lib, number)
		}
		number -= lib.files
	}
	return r.extras[number]
}

// Files yields the files of revision 0.
func (r *Repo) Files() iter.Seq[File] {
	return func(yield func(File) bool) {
		for number := range r.Len() {
			if !yield(r.File(number)) {
				return
			}
		}
	}
}

func (r *Repo) ownFile(number int) File {
	if r.isMonorepo() {
		return r.revised(number, 0)
	}
	file := r.corpus.file(r.own, number)
	if s := newStream(r.seed, labelFork, number); r.Fork() && file.Blob.kind == blobCode && s.percent(editedPercent) {
		file.Blob.seed = s.next()
	} else {
		file.Shared = r.Fork()
	}
	return file
}

func (r *Repo) libraryFile(lib library, number int) File {
	file := r.corpus.file(lib.tree, number)
	file.Path, file.Shared = lib.folder+file.Path, true
	return file
}
