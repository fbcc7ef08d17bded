package gitpush

import (
	"crypto/sha256"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"

	"github.com/spur-search/spur/internal/sync/git"
)

const (
	// searchDepth finds src/HOST/GROUP/SUBGROUP/NAME without walking all of a large plain folder.
	searchDepth = 4
	// maxNamePart keeps both halves of a name, with their suffixes, within the server's limit.
	maxNamePart = 80
)

// Source is a git repository or a plain folder, and the repository that it is
// pushed to. It is for one goroutine at a time.
type Source struct {
	// Name is owner/name on the server.
	Name string
	// Path is absolute.
	Path string
	tree tree
}

// Open takes the folder at path as one repository, named after its last two parts.
func Open(path string) (*Source, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	if info, err := os.Stat(path); err != nil {
		return nil, err
	} else if !info.IsDir() {
		return nil, fmt.Errorf("%s is a file; give a git repository or a folder", path)
	}
	if filepath.Base(path) == ".git" {
		path = filepath.Dir(path)
	}
	source := &Source{Name: Name(filepath.Base(filepath.Dir(path)), filepath.Base(path)), Path: path, tree: &folder{root: path}}
	if repo, ok := git.Find(path); ok {
		source.tree = gitTree{repo}
	}
	return source, nil
}

// IsGit tells a git repository from a plain folder.
func (s *Source) IsGit() bool {
	_, ok := s.tree.(gitTree)
	return ok
}

var oddCharacters = regexp.MustCompile(`[^\w.+@~-]+`)

// Name makes a valid repository name from any two strings. A part that has to
// be changed gains a hash of what it was, so that different parts stay different.
func Name(owner, name string) string {
	return namePart(owner) + "/" + namePart(strings.TrimSuffix(name, ".git"))
}

func namePart(part string) string {
	valid := oddCharacters.ReplaceAllString(part, "-")
	if valid == part && len(part) <= maxNamePart && strings.Trim(part, ".") != "" {
		return part
	}
	valid = strings.Trim(valid[:min(len(valid), maxNamePart)], "-.")
	return strings.TrimPrefix(valid+suffix(part), "-")
}

func suffix(of string) string { return fmt.Sprintf("-%.4x", sha256.Sum256([]byte(of))) }

// Found is what Discover finds.
type Found struct {
	// Sources have names that differ in more than case.
	Sources []*Source
	// Loose lists the files that lie beside repositories, and so belong to none.
	Loose []string
}

// LooseNotice is a line that tells the user what was left out, or "".
func (f *Found) LooseNotice() string {
	if len(f.Loose) == 0 {
		return ""
	}
	return fmt.Sprintf("Left out %s lying beside the repositories, such as %q.\n", english.Plural(len(f.Loose), "file", ""), f.Loose[0])
}

// Discover opens each path as one source or, if git repositories lie under it,
// as those and the plain folders beside them. Hidden plain folders there are passed over.
func Discover(paths []string) (Found, error) {
	var found Found
	for _, path := range paths {
		source, err := Open(path)
		if err != nil {
			return Found{}, err
		}
		inside, err := source.split(searchDepth)
		if err != nil {
			return Found{}, err
		}
		found.add(inside)
	}
	slices.SortFunc(found.Sources, func(a, b *Source) int { return strings.Compare(a.Path, b.Path) })
	found.Sources = slices.CompactFunc(found.Sources, func(a, b *Source) bool { return a.Path == b.Path })
	found.separateNames()
	return found, nil
}

func (f *Found) add(more Found) {
	f.Sources = append(f.Sources, more.Sources...)
	f.Loose = append(f.Loose, more.Loose...)
}

// split returns the source itself, unless git repositories lie within depth of it.
func (s *Source) split(depth int) (Found, error) {
	whole := Found{Sources: []*Source{s}}
	if s.IsGit() || depth == 0 {
		return whole, nil
	}
	children, err := os.ReadDir(s.Path)
	if err != nil {
		return Found{}, err
	}
	var parts Found
	for _, child := range children {
		path := filepath.Join(s.Path, child.Name())
		if strings.HasPrefix(child.Name(), ".") && !isRepo(path) {
			continue
		}
		// A link is followed only straight to a repository, so there are no cycles.
		if !child.IsDir() && (child.Type() != fs.ModeSymlink || !isRepo(path)) {
			parts.Loose = append(parts.Loose, path)
			continue
		}
		source, err := Open(path)
		if err != nil || isSpurData(path) {
			continue // It has just gone, or is not for searching.
		}
		inside, err := source.split(depth - 1)
		if err != nil {
			inside = Found{Sources: []*Source{source}} // Its push will say what is wrong, and spare the others.
		}
		parts.add(inside)
	}
	if len(children) == 0 && depth < searchDepth {
		return Found{}, nil // An empty folder is a repository only if the user names it.
	}
	if !slices.ContainsFunc(parts.Sources, (*Source).IsGit) {
		return whole, nil
	}
	return parts, nil
}

func isRepo(path string) bool {
	_, ok := git.Find(path)
	return ok
}

// separateNames gives a suffix to every source that shares a name. None keeps
// the plain one, since that repository's readers may not be meant to see it.
func (f *Found) separateNames() {
	uses := map[string]int{}
	for _, source := range f.Sources {
		uses[strings.ToLower(source.Name)]++
	}
	for _, source := range f.Sources {
		if uses[strings.ToLower(source.Name)] > 1 {
			source.Name += suffix(source.Path)
		}
	}
}
