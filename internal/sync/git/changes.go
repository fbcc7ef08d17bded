package git

import (
	"cmp"
	"context"
	"maps"
	"regexp"
	"slices"
	"strings"
	"unicode"
)

// Change is what a commit leaves at a path. A merge changes only what differs from all its parents.
type Change struct {
	Commit, Path string
	// Blob is "" for a file that is deleted or empty.
	Blob  string
	IsNew bool
}

// emptyBlobs are the ids of an empty file, by SHA-1 and by SHA-256.
var emptyBlobs = []string{"e69de29bb2d1d6434b8b29ae775ad8c2e48c5391", "473a0f4c3be8a93681a267e3b1e9a7dcda1185436fe141f7749120a303721813"}

func hasContent(blob string) bool {
	return strings.Trim(blob, "0") != "" && !slices.Contains(emptyBlobs, blob)
}

// ChangesOf returns what some commits change. A partial clone may lack their folders. It then
// compares a commit with base in place of its parent, or passes over it.
func (r Repo) ChangesOf(ctx context.Context, commits []string, base string) (changes []Change) {
	compare := func(input string) (string, error) {
		return r.RunWithInput(ctx, input, "diff-tree", "--stdin", "-r", "-z", "-c", "--raw", "--root", "--no-renames")
	}
	listing, err := compare(linesOf("", commits))
	switch {
	case err == nil, ctx.Err() != nil:
	case len(commits) > 1:
		half := len(commits) / 2 // Git stops at the first that it can't read.
		return append(r.ChangesOf(ctx, commits[:half], base), r.ChangesOf(ctx, commits[half:], base)...)
	case len(commits) == 1:
		listing, _ = compare(commits[0] + " " + base + "\n")
	}
	// Each commit's id is followed by ":MODES... OBJECTS... STATUS" and a path, for each file.
	var commit string
	var header []string
	for field := range strings.SplitSeq(listing, "\x00") {
		switch {
		case len(header) > 2:
			blob := header[len(header)-2]
			if !hasContent(blob) {
				blob = ""
			}
			changes = append(changes, Change{Commit: commit, Path: field, Blob: blob, IsNew: header[len(header)-1] == "A"})
			header = nil
		case strings.HasPrefix(field, ":"):
			header = strings.Fields(field)
		default:
			commit = field
		}
	}
	return changes
}

// stashPart matches the subject of a stash's commits for the index and for untracked files. The stash itself is their merge.
var stashPart = regexp.MustCompile(`^(index|untracked files) on .*: [0-9a-f]+\b`)

// WithoutStashes leaves those out of some commits.
func (r Repo) WithoutStashes(ctx context.Context, commits []string) ([]string, error) {
	described, err := r.Describe(ctx, commits)
	isPart := map[string]bool{}
	for _, commit := range described {
		isPart[commit.ID] = stashPart.MatchString(commit.Subject)
	}
	var kept []string
	for _, commit := range described {
		isStash := len(commit.Parents) > 1 && isPart[commit.Parents[1]]
		if !isStash && !isPart[commit.ID] {
			kept = append(kept, commit.ID)
		}
	}
	return kept, err
}

// BasesHave returns those of some paths that exist where some commits leave the history of the tips.
func (r Repo) BasesHave(ctx context.Context, commits, tips, paths []string) map[string]bool {
	exists := map[string]bool{}
	if len(paths) == 0 {
		return exists
	}
	r.Env = []string{"GIT_LITERAL_PATHSPECS=1"}
	// A partial clone that has never read a base has merged nothing from there.
	listing, _ := r.RunWithInput(ctx, linesOf("", commits)+linesOf("^", tips), "rev-list", "--ignore-missing", "--stdin", "--boundary", "--")
	for line := range strings.FieldsSeq(listing) {
		base, isBase := strings.CutPrefix(line, "-")
		if !isBase {
			continue
		}
		for some := range slices.Chunk(paths, pathsPerCommand) {
			found, _ := r.Run(ctx, append([]string{"ls-tree", "-t", "-z", "--full-tree", "--name-only", base, "--"}, some...)...)
			for path := range strings.SplitSeq(found, "\x00") {
				exists[path] = true
			}
		}
	}
	return exists
}

// LinesAddedBy returns the lines that some changes add, and the ids of their files, which stand for binary ones.
// Where a partial clone lacks an earlier version, all the lines of a file count.
func (r Repo) LinesAddedBy(ctx context.Context, changes []Change) []string {
	var commits, blobs []string
	for _, change := range changes {
		if change.Blob != "" {
			commits, blobs = append(commits, change.Commit), append(blobs, change.Blob)
		}
	}
	added := lineSet{}
	err := r.addPatches(ctx, added, slices.Compact(commits), PathsOf(changes))
	for _, blob := range blobs {
		if err != nil && !added[blob] {
			_ = r.Command(ctx, "cat-file", "blob", blob).eachLine(added.add) // What it has never had can't have been copied.
		}
		added[blob] = true
	}
	return slices.Collect(maps.Keys(added))
}

// PathsOf returns the paths of some changes, each once.
func PathsOf(changes []Change) (paths []string) {
	for _, change := range changes {
		paths = append(paths, change.Path)
	}
	slices.Sort(paths)
	return slices.Compact(paths)
}

// LinesEverAdded is LinesAddedBy for the whole history of some paths, as far back as git can read it.
func (r Repo) LinesEverAdded(ctx context.Context, tips, paths []string) []string {
	input := linesOf("", tips)
	// Git reads paths by the line. Without them it gives more commits, which costs only time.
	if !strings.ContainsAny(strings.Join(paths, ""), "\r\n") {
		input += "--\n" + strings.Join(paths, "\n") + "\n"
	}
	r.Env = []string{"GIT_LITERAL_PATHSPECS=1"}
	commits, _ := r.RunWithInput(ctx, input, "rev-list", "--ignore-missing", "--stdin", "--full-history")
	added := lineSet{}
	_ = r.addPatches(ctx, added, strings.Fields(commits), paths)
	return slices.Collect(maps.Keys(added))
}

// lineSet holds the lines that have a letter or a digit, without outer space.
type lineSet map[string]bool

func (s lineSet) add(line string) {
	if strings.ContainsFunc(line, IsLetterOrDigit) {
		s[strings.TrimSpace(line)] = true
	}
}

// IsLetterOrDigit reports a character that words are made of.
func IsLetterOrDigit(c rune) bool { return unicode.IsLetter(c) || unicode.IsDigit(c) }

// pathsPerCommand keeps even long paths within a system's limit on arguments.
const pathsPerCommand = 200

func (r Repo) addPatches(ctx context.Context, added lineSet, commits, paths []string) (err error) {
	r.Env = []string{"GIT_LITERAL_PATHSPECS=1"}
	var mark string // It has a plus for each parent, and is empty outside a hunk.
	// A file is binary by its content. Git's own word on that would follow the attributes.
	ofFile, isBinary := lineSet{}, false
	endFile := func() {
		if !isBinary {
			maps.Copy(added, ofFile)
		}
		ofFile, isBinary = lineSet{}, false
	}
	defer endFile()
	take := func(line string) {
		switch {
		case strings.HasPrefix(line, "index "):
			endFile()
			_, after, _ := strings.Cut(line, "..")
			blob, _, _ := strings.Cut(after, " ")
			if hasContent(blob) {
				added[blob] = true
			}
			mark = ""
		case strings.HasPrefix(line, "@@"):
			signs, _, _ := strings.Cut(line, " ")
			mark = strings.Repeat("+", len(signs)-1)
		case strings.Contains(line, "\x00"):
			mark, isBinary = "", true
		case mark != "" && strings.HasPrefix(line, mark):
			ofFile.add(line[len(mark):])
		}
	}
	for some := range slices.Chunk(paths, pathsPerCommand) {
		cmd := r.Command(ctx, append([]string{"diff-tree", "--stdin", "--cc", "--text", "--unified=0", "--full-index", "--root", "--no-renames", "--"}, some...)...)
		cmd.Stdin = strings.NewReader(linesOf("", commits))
		err = cmp.Or(err, cmd.eachLine(take))
	}
	return err
}

// HasText reports whether a commit is seen to have a file that contains a text of one line.
func (r Repo) HasText(ctx context.Context, commit, text string) bool {
	if !IsID(commit) {
		return false
	}
	_, err := r.RunWithInput(ctx, text, "grep", "--quiet", "--fixed-strings", "--no-recurse-submodules", "-f", "-", commit, "--")
	return err == nil
}

// FilesOf returns the id of each of a commit's files, by its path.
func (r Repo) FilesOf(ctx context.Context, commit string) (map[string]string, error) {
	listing, err := r.Run(ctx, "ls-tree", "-r", "-z", "--full-tree", "--end-of-options", commit)
	files := map[string]string{}
	for entry := range strings.SplitSeq(listing, "\x00") {
		if about, path, isFile := strings.Cut(entry, "\t"); isFile {
			files[path] = about[strings.LastIndex(about, " ")+1:]
		}
	}
	return files, err
}
