package git

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"unicode"
)

// PathsChangedBy returns the paths that some commits change. A merge changes none.
func (r Repo) PathsChangedBy(ctx context.Context, commits []string) ([]string, error) {
	listing, err := r.RunWithInput(ctx, linesOf("", commits), "diff-tree", "--stdin", "-r", "-z", "--root", "--no-renames", "--no-commit-id", "--name-only")
	paths := strings.FieldsFunc(listing, func(c rune) bool { return c == 0 })
	slices.Sort(paths)
	return slices.Compact(paths), err
}

// LinesAddedBy returns the lines that some commits add to the paths: see addedLines. It passes over the commits
// in which a stash keeps the index and untracked files, and those whose files a partial clone has never had.
func (r Repo) LinesAddedBy(ctx context.Context, commits, paths []string) ([]string, error) {
	touching, err := r.touching(ctx, commits, paths, "--no-walk", "--invert-grep", "--extended-regexp", "--grep=^(index|untracked files) on .*: [0-9a-f]+ ")
	if err != nil {
		return nil, err
	}
	lines, err := r.addedLines(ctx, touching, paths)
	if err == nil {
		return lines, nil
	}
	for _, commit := range touching {
		more, _ := r.addedLines(ctx, []string{commit}, paths) // Git stops at the first absent file.
		lines = append(lines, more...)
	}
	return lines, ctx.Err()
}

// LinesEverAdded returns the same for the whole history of some tips, as far back as git can read it.
func (r Repo) LinesEverAdded(ctx context.Context, tips, paths []string) []string {
	touching, _ := r.touching(ctx, tips, paths, "--full-history")
	lines, _ := r.addedLines(ctx, touching, paths)
	return lines
}

// touching returns the commits that rev-list selects, if they change one of the paths.
func (r Repo) touching(ctx context.Context, commits, paths []string, flags ...string) ([]string, error) {
	input := linesOf("", commits)
	// Git reads paths by the line. Without them it gives more commits, which costs only time.
	if !strings.ContainsAny(strings.Join(paths, ""), "\r\n") {
		input += "--\n" + strings.Join(paths, "\n") + "\n"
	}
	r.Env = []string{"GIT_LITERAL_PATHSPECS=1"}
	listing, err := r.RunWithInput(ctx, input, append([]string{"rev-list", "--ignore-missing", "--stdin", "--no-merges"}, flags...)...)
	return strings.Fields(listing), err
}

// pathsPerCommand keeps even long paths within a system's limit on arguments.
const pathsPerCommand = 200

// addedLines returns each added line that has a letter or a digit, once, without outer space. A binary file's id stands for its lines.
func (r Repo) addedLines(ctx context.Context, commits, paths []string) (_ []string, err error) {
	r.Env = []string{"GIT_LITERAL_PATHSPECS=1"}
	added := map[string]bool{}
	var blob string
	var isInHunk bool
	take := func(line string) {
		switch {
		case strings.HasPrefix(line, "index "):
			_, after, _ := strings.Cut(line, "..")
			blob, _, _ = strings.Cut(after, " ")
			isInHunk = false
		case strings.HasPrefix(line, "Binary files ") && strings.Trim(blob, "0") != "":
			added[blob] = true
		case strings.HasPrefix(line, "@@"):
			isInHunk = true
		case isInHunk && strings.HasPrefix(line, "+") && strings.ContainsFunc(line, isLetterOrDigit):
			added[strings.TrimSpace(line[1:])] = true
		}
	}
	for some := range slices.Chunk(paths, pathsPerCommand) {
		cmd := r.Command(ctx, append([]string{"diff-tree", "--stdin", "--patch", "--unified=0", "--full-index", "--root", "--no-renames", "--"}, some...)...)
		cmd.Stdin = strings.NewReader(linesOf("", commits))
		err = cmp.Or(err, cmd.eachLine(take))
	}
	return slices.Collect(maps.Keys(added)), err
}

func isLetterOrDigit(c rune) bool { return unicode.IsLetter(c) || unicode.IsDigit(c) }

// HasText reports whether some file of a commit is seen to contain a text of one line.
func (r Repo) HasText(ctx context.Context, commit, text string) bool {
	if !IsID(commit) {
		return false
	}
	_, err := r.RunWithInput(ctx, text, "grep", "--quiet", "--fixed-strings", "--no-recurse-submodules", "-f", "-", commit, "--")
	return err == nil
}
