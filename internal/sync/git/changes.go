package git

import (
	"context"
	"maps"
	"slices"
	"strconv"
	"strings"
)

// emptyBlobs are the ids of an empty file, by SHA-1 and by SHA-256.
var emptyBlobs = []string{"e69de29bb2d1d6434b8b29ae775ad8c2e48c5391", "473a0f4c3be8a93681a267e3b1e9a7dcda1185436fe141f7749120a303721813"}

// Change is what a commit does to its parent's files. It is zero for a merge.
type Change struct {
	// Time is when it was committed, in Unix seconds.
	Time int64
	// Blobs has the new content of each path. That of a deleted file is all zeros.
	Blobs map[string]string
}

// Paths returns those that it changes.
func (c Change) Paths() []string { return slices.Collect(maps.Keys(c.Blobs)) }

// Covers reports whether it changes every path that another does.
func (c Change) Covers(other Change) bool {
	return !slices.ContainsFunc(other.Paths(), func(path string) bool { return c.Blobs[path] == "" })
}

// SharesContent reports whether both leave some path with the same bytes.
func (c Change) SharesContent(other Change) bool {
	for path, id := range c.Blobs {
		if other.Blobs[path] == id && strings.Trim(id, "0") != "" && !slices.Contains(emptyBlobs, id) {
			return true
		}
	}
	return false
}

// ChangesOf returns what each of the commits changes. If paths are given, it may leave out all others.
func (r Repo) ChangesOf(ctx context.Context, commits, paths []string) (map[string]Change, error) {
	if slices.ContainsFunc(paths, func(path string) bool { return strings.ContainsAny(path, "\r\n") }) {
		paths = nil // Git reads them by the line.
	}
	r.Env = []string{"GIT_LITERAL_PATHSPECS=1"}
	listing, err := r.RunWithInput(ctx, strings.Join(slices.Concat(commits, []string{"--"}, paths), "\n")+"\n",
		"rev-list", "--stdin", "--no-walk", "--no-merges", "--timestamp")
	if err != nil {
		return nil, err
	}
	changes := map[string]Change{}
	var touching strings.Builder
	for line := range strings.Lines(listing) {
		seconds, commit, _ := strings.Cut(strings.TrimSpace(line), " ")
		time, _ := strconv.ParseInt(seconds, 10, 64) // One that can't be read is as early as any.
		changes[commit] = Change{Time: time, Blobs: map[string]string{}}
		touching.WriteString(commit + "\n")
	}
	listing, err = r.RunWithInput(ctx, touching.String(), "diff-tree", "--stdin", "-r", "-z", "--root", "--no-renames")
	// Each commit's id is followed by ":OLDMODE MODE OLDOBJECT OBJECT STATUS" and a path, for each file.
	var commit string
	var header []string
	for field := range strings.SplitSeq(listing, "\x00") {
		switch {
		case len(header) == 5:
			changes[commit].Blobs[field] = header[3]
			header = nil
		case strings.HasPrefix(field, ":"):
			header = strings.Fields(field)
		default:
			commit = field
		}
	}
	return changes, err
}

// ChangesBefore returns ChangesOf those of a commit's ancestors that change the paths.
func (r Repo) ChangesBefore(ctx context.Context, commit string, paths []string) (map[string]Change, error) {
	ancestors, err := r.Run(ctx, "rev-list", "--skip=1", commit, "--")
	if err != nil || ancestors == "" {
		return nil, err
	}
	return r.ChangesOf(ctx, strings.Fields(ancestors), paths)
}

// Additions has the set of lines that a commit adds to each file, without blank ones and outer space. A file's key is its heading in a patch.
type Additions map[string]map[string]bool

// pathsPerCommand keeps even long paths within a system's limit on arguments.
const pathsPerCommand = 200

// AdditionsOf returns what each of the commits adds to these paths.
func (r Repo) AdditionsOf(ctx context.Context, commits, paths []string) (map[string]Additions, error) {
	r.Env = []string{"GIT_LITERAL_PATHSPECS=1"}
	added := map[string]Additions{}
	for _, commit := range commits {
		added[commit] = Additions{}
	}
	for some := range slices.Chunk(paths, pathsPerCommand) {
		args := append([]string{"diff-tree", "--stdin", "--patch", "--unified=0", "--root", "--no-renames", "--"}, some...)
		patches, err := r.RunWithInput(ctx, linesOf("", commits), args...)
		if err != nil {
			return nil, err
		}
		var commit, file string
		var lines map[string]bool // It is nil outside a hunk.
		for line := range strings.SplitSeq(patches, "\n") {
			text, isAdded := strings.CutPrefix(line, "+")
			switch {
			case added[line] != nil:
				commit = line
			case strings.HasPrefix(line, "diff "):
				file, lines = line, nil
			case strings.HasPrefix(line, "@@") && lines == nil:
				lines = map[string]bool{}
			case isAdded && lines != nil && strings.TrimSpace(text) != "":
				lines[strings.TrimSpace(text)] = true
				added[commit][file] = lines
			}
		}
	}
	return added, nil
}
